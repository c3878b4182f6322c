// Payments and balances in SQLite. It knows nothing of Keel, so the benchmark also runs it natively.
// Each change is one transaction with synchronous=FULL. A failure, such as a full disk, throws.
#pragma once

#include <sqlite3.h>

#include <map>
#include <string>
#include <vector>

struct Payment {
  std::string id;
  std::string payer;
  std::string payee;
  int64_t amount = 0;
};

class Ledger {
 public:
  using Row = std::vector<std::string>;

  explicit Ledger(const std::string& file);
  Ledger(const Ledger&) = delete;
  Ledger& operator=(const Ledger&) = delete;
  ~Ledger();

  // Records a payment as pending. False if its id is taken.
  bool record(const Payment& payment);
  // Marks it as refused, or as settled and moves the money.
  void conclude(const Payment& payment, bool settled);
  std::vector<Payment> pending();

  // Runs one statement, which is prepared on first use.
  std::vector<Row> query(const std::string& sql, const Row& parameters = {});

 private:
  sqlite3* database_ = nullptr;
  std::map<std::string, sqlite3_stmt*> statements_;
};
