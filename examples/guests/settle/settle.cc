// Settles instructions, each with one compare-and-swap at the bank. Requests and replies are text:
//
//   settle KEY VALUE       sets KEY, which must be absent     ->  settled N | refused N: ...
//   settle KEY OLD NEW     changes KEY from OLD to NEW        ->  settled N | refused N: ...
//   count                                                     ->  settled A refused B
//
// Nothing here saves state or retries. Keel resumes the program wherever it was, and makes each swap once.
#include <keel/guest.h>

#include <cstdio>
#include <deque>
#include <iterator>
#include <map>
#include <optional>
#include <sstream>
#include <string>
#include <vector>

namespace {

struct Instruction {
  uint64_t ticket;
  std::string key;
  std::optional<std::string> expected;
  std::string value;
};

std::deque<Instruction> backlog;       // Waiting for room among the open swaps.
std::map<uint64_t, uint64_t> tickets;  // Of the open swaps, by number.
uint64_t settled = 0;
uint64_t refused = 0;

void reply(uint64_t ticket, const std::string& text) { keel_reply(ticket, text.data(), text.size()); }

void on_request(const keel_event& request) {
  std::istringstream text({request.data, request.size});
  const std::vector<std::string> words(std::istream_iterator<std::string>(text), {});
  if (words.size() == 3 && words[0] == "settle") {
    backlog.push_back({request.ticket, words[1], std::nullopt, words[2]});
  } else if (words.size() == 4 && words[0] == "settle") {
    backlog.push_back({request.ticket, words[1], words[2], words[3]});
  } else if (words.size() == 1 && words[0] == "count") {
    reply(request.ticket, "settled " + std::to_string(settled) + " refused " + std::to_string(refused));
  } else {
    reply(request.ticket, "error: expected 'settle KEY [OLD] NEW' or 'count'");
  }
}

void on_outcome(const keel_event& outcome) {
  const auto open = tickets.extract(outcome.number);
  if (!open) return;  // A swap made by the program that this one replaced.
  const std::string number = std::to_string(outcome.number);
  if (outcome.swapped) {
    ++settled;
    reply(open.mapped(), "settled " + number);
  } else {
    ++refused;
    std::string found = outcome.found ? "holds " + std::string(outcome.data, outcome.size) : "is absent";
    if (keel_too_large(&outcome)) found = "holds a value that is too large";
    reply(open.mapped(), "refused " + number + ": the key " + found);
  }
}

void issue_backlog() {
  for (; !backlog.empty(); backlog.pop_front()) {
    const auto& [ticket, key, expected, value] = backlog.front();
    const int64_t number = keel_swap(key.data(), key.size(), expected ? expected->data() : nullptr,
                                     expected ? expected->size() : 0, value.data(), value.size());
    if (number == -EAGAIN) return;
    if (number < 0) {
      reply(ticket, "error: the key or a value is too long");
    } else {
      tickets[number] = ticket;
    }
  }
}

}  // namespace

int main() {
  std::puts("ready to settle");
  static keel_event event;
  for (;;) {
    // While a swap must wait, further requests stay in the inbox, where they take none of this memory.
    const int type =
        backlog.empty() ? keel_wait(&event, KEEL_FOREVER) : keel_wait_for_outcome(&event, INT64_MAX);
    if (type == KEEL_REQUEST) {
      on_request(event);
    } else {
      on_outcome(event);
    }
    issue_backlog();
  }
}
