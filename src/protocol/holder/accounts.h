// Keeps the owed list (devices/debts.h) in step with the guest, shows it to operators, and gathers the facts
// by which a program's end is judged (clean_end.h).
#pragma once

#include "protocol/holder/clean_end.h"
#include "protocol/holder/guest_network.h"

namespace keel {

class Accounts {
 public:
  // While `is_ending`, a restart has begun to stop the program.
  Accounts(Tenure& tenure, OutputCommit& output, Guest& guest, GuestNetwork& network,
           std::function<bool()> is_ending);

  // Gives what is still owed once `seen` is acknowledged.
  void inquire(Acknowledgement seen, Callback<DebtReport> done);
  void advance();
  bool has_collected_debts();  // False while a program that has ended may be owed swaps that the list lacks.

  // These three keep the guest's copy of the list up to date.
  void guest_started() { shown_ = {}; }
  void show_new_list();
  void show_new_verdicts();
  void note_owing(Owing owing);  // After its epoch is in the log.

  // The program is to get its SIGTERM. Its end answers for the bytes that its connections lose from now on,
  // and one that ends unasked answers for its whole life's.
  void note_ending(bool has_call_open);
  EndFacts end_facts() const;
  // These two are of a guest that is running, so the next instant may differ.
  EndFacts foresee_facts() const;
  EndVerdict foresee_end() const { return judge_end(foresee_facts()); }
  std::optional<EndVerdict> judge_end_at_rest();  // Nothing until its kernel's list has been read.
  // These two are for after such a verdict.
  DebtReport report_at_rest() const;
  std::string command_to_acknowledge();

 private:
  // Waits to learn what the present program is owed.
  struct Inquiry {
    Acknowledgement seen;
    Callback<DebtReport> done;
  };
  // To the present machine.
  struct Shown {
    uint64_t edition = 0;
    std::vector<SwapVerdict> verdicts;
    bool asked_for_list = false;
  };

  void show_debts();
  void answer_inquiries(const Owing& owing);

  Tenure& tenure_;
  Debts& debts_;
  OutputCommit& output_;
  Guest& guest_;
  GuestNetwork& network_;
  const std::function<bool()> is_ending_;
  std::vector<Inquiry> inquiries_;
  Shown shown_;
};

}  // namespace keel
