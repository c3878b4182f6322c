// Deletes a VM only if that drops nothing which it has yet to send or to learn.
//
// Invariants:
// - The record is changed only while the guest is sealed: at rest, with all that it did committed, no output
//   pending, nothing owed, and its end clean (clean_end.h). The change names this holder's generation, so
//   none lands on a later holder.
// - The guest runs again only once that change can no longer land.
//
// The times here only decide how long it tries.
#pragma once

#include "protocol/holder/means.h"

namespace keel {

class Deletion {
 public:
  using Change = std::function<Result<Goal>(const VmRecord&)>;
  // As Node::change_goal, with `fences`.
  using ChangeGoal = std::function<void(Change, std::vector<Entry> conditions, Callback<VmRecord>)>;

  // `should_run` says whether the guest would run but for this.
  Deletion(const Means& means, ChangeGoal change_goal, std::function<bool()> should_run);

  // `change` gives the deleted goal, or else refuses.
  void add(Change change, std::vector<Entry> conditions, Callback<VmRecord> done);
  void advance(bool handing_over);
  bool stops_guest() const { return stage_ != Stage::finishing && !is_over(); }
  bool awaits_store() const { return stage_ == Stage::deleting || stage_ == Stage::undoing; }
  bool is_over() const { return stage_ == Stage::over; }

 private:
  enum class Stage : uint8_t {
    finishing,  // New requests wait, and the guest runs.
    judging,    // It is at rest, and its last swaps may yet be answered.
    committing,
    deleting,
    undoing,  // A change may be on its way, until a later one has fenced it.
    over,
  };
  struct Request {
    Change change;
    std::vector<Entry> conditions;
    Callback<VmRecord> done;
  };

  bool looks_finished() const;
  void judge();
  Result<> check(bool with_present_debts) const;
  bool has_own_work() const;
  Result<> check_end(EndVerdict verdict);
  void delete_record();
  void undo();
  void refuse(const Error& error);

  Tenure& tenure_;
  OutputCommit& output_;
  Guest& guest_;
  Accounts& accounts_;
  const ChangeGoal change_goal_;
  const std::function<bool()> should_run_;
  const Time began_;
  Stage stage_ = Stage::finishing;
  std::vector<Request> requests_;
  size_t changes_under_way_ = 0;
  bool has_sent_change_ = false;
  Time undo_at_ = kLongAgo;
  Lifetime life_;
};

// Why a delete that has not accepted the loss is refused. `what` follows the VM's name.
tl::unexpected<Error> would_lose_output(const std::string& vm, std::string_view what,
                                        std::string_view remedy);

}  // namespace keel
