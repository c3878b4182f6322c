#include "ledger.h"

#include <stdexcept>

Ledger::Ledger(const std::string& file) {
  // The log needs no shared memory when one process has the database to itself, and going by way of a
  // journal in memory saves a third file. A payment changes a few bytes in each of four pages, and the log
  // takes pages whole, so they are small. A longer log lets more payments share one write-back of a page.
  constexpr const char* kSetUp = R"(
    PRAGMA page_size = 1024;
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA temp_store = MEMORY;
    PRAGMA journal_mode = MEMORY;
    PRAGMA journal_mode = WAL;
    PRAGMA wal_autocheckpoint = 4000;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS payments (
      id TEXT PRIMARY KEY, payer TEXT, payee TEXT, amount INTEGER, state TEXT) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS accounts (name TEXT PRIMARY KEY, balance INTEGER) WITHOUT ROWID;)";
  if (sqlite3_open(file.c_str(), &database_) != SQLITE_OK ||
      sqlite3_exec(database_, kSetUp, nullptr, nullptr, nullptr) != SQLITE_OK) {
    throw std::runtime_error(sqlite3_errmsg(database_));
  }
}

Ledger::~Ledger() {
  for (const auto& [sql, statement] : statements_) sqlite3_finalize(statement);
  sqlite3_close(database_);
}

std::vector<Ledger::Row> Ledger::query(const std::string& sql, const Row& parameters) {
  sqlite3_stmt*& statement = statements_[sql];
  if (statement == nullptr) sqlite3_prepare_v2(database_, sql.c_str(), -1, &statement, nullptr);
  if (statement == nullptr) throw std::runtime_error(sqlite3_errmsg(database_));
  for (int i = 0; i < std::ssize(parameters); ++i) {
    sqlite3_bind_text64(statement, i + 1, parameters[i].data(), parameters[i].size(), SQLITE_STATIC,
                        SQLITE_UTF8);
  }
  std::vector<Row> rows;
  while (sqlite3_step(statement) == SQLITE_ROW) {
    Row& row = rows.emplace_back();
    for (int i = 0; i < sqlite3_column_count(statement); ++i) {
      const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, i));
      row.emplace_back(text, text + sqlite3_column_bytes(statement, i));
    }
  }
  if (sqlite3_reset(statement) != SQLITE_OK) throw std::runtime_error(sqlite3_errmsg(database_));
  return rows;
}

bool Ledger::record(const Payment& payment) {
  query("INSERT OR IGNORE INTO payments VALUES (?, ?, ?, ?, 'pending')",
        {payment.id, payment.payer, payment.payee, std::to_string(payment.amount)});
  return sqlite3_changes(database_) == 1;
}

void Ledger::conclude(const Payment& payment, bool settled) {
  query("BEGIN");
  query("UPDATE payments SET state = ? WHERE id = ?", {settled ? "settled" : "refused", payment.id});
  if (settled) {
    const char* add =
        "INSERT INTO accounts VALUES (?, ?) ON CONFLICT DO UPDATE SET balance = balance + excluded.balance";
    query(add, {payment.payer, std::to_string(-payment.amount)});
    query(add, {payment.payee, std::to_string(payment.amount)});
  }
  query("COMMIT");
}

std::vector<Payment> Ledger::pending() {
  std::vector<Payment> payments;
  for (const Row& row : query("SELECT id, payer, payee, amount FROM payments WHERE state = 'pending'")) {
    payments.push_back({row[0], row[1], row[2], std::stoll(row[3])});
  }
  return payments;
}
