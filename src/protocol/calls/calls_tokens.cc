// The marks of the OAuth tokens with which calls have left. See TokenUse.
#include "protocol/calls/calls.h"
#include "protocol/state/notes.h"

namespace keel {
namespace {

constexpr size_t kMarksKept = 16;  // For each outlet. A host renews its token halfway through its life.

struct TokenMarks {
  std::vector<TokenMark> latest;
};

}  // namespace

KEEL_FIELDS(TokenMark, (1, size), (2, sum), (3, digest));
KEEL_FIELDS(TokenMarks, (1, latest));

// Any later call, even a read, may fetch what the service has stored of an earlier one.
std::shared_ptr<TokenUse> Calls::next_token_use(const Call& call) {
  if (terms_of(call.outlet).client_id.empty()) return nullptr;
  auto use = std::make_shared<TokenUse>();
  TokenMark& committed = routes_[call.outlet].token;
  if (const auto& last = open_.at(call.id).token_use; last && last->wanted) {
    committed = *last->wanted;
    use->was_refused = last->was_refused;
  }
  use->committed = committed;
  use->to_hide = read_note<TokenMarks>(journal_.state(), extension::kTokenMarks, call.outlet).latest;
  return use;
}

void Calls::commit_token(const Call& call, const TokenMark& mark) {
  auto marks = read_note<TokenMarks>(journal_.state(), extension::kTokenMarks, call.outlet);
  if (std::ranges::count(marks.latest, mark) == 0) {
    if (marks.latest.size() >= kMarksKept) marks.latest.erase(marks.latest.begin());
    marks.latest.push_back(mark);
    journal_.record(as_note(extension::kTokenMarks, call.outlet, marks));
  }
  await_commit(call.id);
}

}  // namespace keel
