// How a call to another VM appears at that VM's inbox.
//
// It has one name and number there for good, so any holder of the caller may send it again. Each request
// lists the numbers that are open under its name (state/awaited.h), and the callee keeps their replies for
// as long as they are listed. A number leaves the list only once the caller has committed the call's end.
//
// When no later request brings that news, the callee asks for it. So the caller keeps nothing about calls
// that have ended, and the callee also gets its room back from a caller that was deleted or recovered by
// force.
#pragma once

#include <set>

#include "protocol/calls/call_book.h"
#include "protocol/ports/call_outlet.h"
#include "protocol/records/directory.h"

namespace keel {

// These rise through all of a VM's generations.
uint64_t inbox_number(CallId id);
CallId call_numbered(uint64_t number);
bool has_inbox_numbers(
    Generation generation);  // Each rebuild of the lease store uses up very many generations.

// Without a request it is a question, whose answer has the id of the VM that has the callee's name.
Submission submission_for(const VmRecord& caller, const Call& call);
Submission submission_for(const VmRecord& caller, const Call& call, uint64_t number,
                          const CallRequest& request);

// A callee's question has the numbers that it lists under one of the caller's names, and the answer has those
// whose calls have ended.
Submission callees_question(const std::string& callee, const std::string& caller, const std::string& client,
                            std::vector<uint64_t> numbers);
bool is_callees_question(const Submission& submission);
bool is_client_of(VmId caller, std::string_view client);
std::string encode_ended(std::vector<uint64_t> numbers);
std::vector<uint64_t> decode_ended(std::string answer);

// A question about a call in doubt, whose answer says whether that can run or has.
enum class CallAtCallee : uint8_t { untold, unheard_of, open, ran, refused, forgotten, unanswered };
Submission copys_question(const Call& call);
// For a VM's own call, which may still be on its way. So a callee that has not heard of it first takes its
// number as one that it has turned away, unless its host is of 0.7.0 or before.
Submission closing_question(const VmRecord& caller, const Call& call);
bool is_about_a_call(const Submission& submission);  // It is one of those two.
bool closes_number(const Submission& submission);    // It is the second, or the request that is made of it.
std::string encode_at_callee(const Fate& fate);
CallAtCallee decode_at_callee(std::string answer);  // A host of 0.5.0 leaves it untold.

// From the lease store, since an earlier VM of the name may not know that it has been deleted. 0 for none.
void read_present_id(Directory& directory, const std::string& name, Callback<VmId> done);

// A caller has several names at each callee, so that the list in each request stays short.
class CallLanes {
 public:
  using Lane = std::pair<std::string, uint32_t>;  // With the callee's name.

  uint32_t with_room(const std::string& callee) const;
  void add(const Lane& lane, CallId id) { numbers_[lane].insert(inbox_number(id)); }
  void remove(const Lane& lane, CallId id);
  Awaits next_list(const Lane& lane, Generation generation);

 private:
  std::map<Lane, std::set<uint64_t>> numbers_;
  uint64_t lists_ = 0;
};

}  // namespace keel
