// A ledger in unmodified SQLite: it takes a payment, commits it, and settles it at the bank.
//
//   pay ID PAYER PAYEE AMOUNT    ->  settled | refused | duplicate
//   payments [AFTER_ID]          ->  the next hundred, as lines of "ID PAYER PAYEE AMOUNT STATE"
//   balances [AFTER_NAME]        ->  the next hundred, as lines of "NAME BALANCE"
//   check                        ->  the result of PRAGMA integrity_check
//
// It needs a disk of 32 MiB or more. If SQLite fails, the guest stops and says why.
#include <keel/guest.h>

#include <deque>
#include <sstream>

#include "block_vfs.h"
#include "ledger.h"

namespace {

constexpr size_t kMaxName = 40;
constexpr int64_t kMaxAmount = 1'000'000'000;
constexpr uint64_t kNoTicket = 0;

struct Settlement {
  uint64_t ticket;
  Payment payment;

  std::string key() const { return "payment/" + payment.id; }
  std::string value() const {
    return payment.payer + ' ' + payment.payee + ' ' + std::to_string(payment.amount);
  }
};

void reply(uint64_t ticket, const std::string& text) {
  if (ticket != kNoTicket) keel_reply(ticket, text.data(), text.size());
}

std::string as_lines(const std::vector<Ledger::Row>& rows) {
  std::string text;
  for (const Ledger::Row& row : rows) {
    for (const std::string& cell : row) text += cell + (&cell == &row.back() ? '\n' : ' ');
  }
  return text;
}

class Teller {
 public:
  // Failovers need no recovery. But a restart with a new program keeps only the disk, so payments that
  // were pending then are sent again; the bank's answer shows whether it already has them.
  Teller() {
    // Every checkpoint compares the pages that were written lately, which costs more than reading the disk.
    ledger_.query("PRAGMA cache_size = -128");
    for (const Payment& payment : ledger_.pending()) backlog_.push_back({kNoTicket, payment});
  }

  void on_request(const keel_event& request) {
    std::istringstream words({request.data, request.size});
    std::string command;
    Payment payment;
    words >> command >> payment.id;
    if (command == "pay" && words >> payment.payer >> payment.payee >> payment.amount && valid(payment)) {
      if (!ledger_.record(payment)) return reply(request.ticket, "duplicate");
      backlog_.push_back({request.ticket, payment});
    } else if (command == "payments") {
      list(request.ticket, "SELECT * FROM payments WHERE id > ? ORDER BY id LIMIT 100", {payment.id});
    } else if (command == "balances") {
      list(request.ticket, "SELECT * FROM accounts WHERE name > ? ORDER BY name LIMIT 100", {payment.id});
    } else if (command == "check") {
      list(request.ticket, "PRAGMA integrity_check(10)", {});
    } else {
      reply(request.ticket, "error: expected 'pay ID PAYER PAYEE AMOUNT', 'payments', 'balances' or 'check'");
    }
  }

  void on_outcome(const keel_event& outcome) {
    const auto open = open_.extract(outcome.number);
    if (!open) return;  // A swap made by the program that this one replaced.
    const Settlement& settlement = open.mapped();
    const bool sent_before =
        settlement.ticket == kNoTicket && settlement.value() == std::string(outcome.data, outcome.size);
    const bool settled = outcome.swapped != 0 || sent_before;
    ledger_.conclude(settlement.payment, settled);
    reply(settlement.ticket, settled ? "settled" : "refused");
  }

  void issue_backlog() {
    for (; !backlog_.empty(); backlog_.pop_front()) {
      const std::string key = backlog_.front().key();
      const std::string value = backlog_.front().value();
      const int64_t number = keel_swap(key.data(), key.size(), nullptr, 0, value.data(), value.size());
      if (number == -EAGAIN) return;
      open_.emplace(number, std::move(backlog_.front()));
    }
  }

 private:
  static bool valid(const Payment& payment) {
    return payment.id.size() <= kMaxName && payment.payer.size() <= kMaxName &&
           payment.payee.size() <= kMaxName && payment.amount > 0 && payment.amount <= kMaxAmount;
  }

  void list(uint64_t ticket, const std::string& sql, const Ledger::Row& parameters) {
    reply(ticket, as_lines(ledger_.query(sql, parameters)));
  }

  Ledger ledger_{"ledger"};
  std::deque<Settlement> backlog_;
  std::map<uint64_t, Settlement> open_;  // By swap number.
};

}  // namespace

int main() {
  use_block_vfs();
  Teller teller;
  static keel_event event;
  for (;;) {
    teller.issue_backlog();
    if (keel_wait(&event, KEEL_FOREVER) == KEEL_REQUEST) {
      teller.on_request(event);
    } else {
      teller.on_outcome(event);
    }
  }
}
