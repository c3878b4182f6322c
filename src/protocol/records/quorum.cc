#include "protocol/records/quorum.h"

#include <algorithm>

namespace keel {

bool is_quorum(const std::vector<Member>& members, const Standings& standing) {
  size_t absent = 0;
  size_t present = 0;
  size_t trusted = 0;
  size_t counted = 0;  // Members that are not out, and how many of them are present or trusted.
  size_t counted_present = 0;
  size_t counted_trusted = 0;
  for (const Member& member : members) {
    const Standing its = standing(member);
    absent += its == Standing::absent ? 1 : 0;
    present += its >= Standing::suspect ? 1 : 0;
    trusted += its == Standing::trusted ? 1 : 0;
    if (member.out) continue;
    ++counted;
    counted_present += its >= Standing::suspect ? 1 : 0;
    counted_trusted += its == Standing::trusted ? 1 : 0;
  }
  if (2 * present <= members.size()) return false;
  // Every commit is on two of three, of which one is sound.
  if (absent == 0 || 2 * trusted > members.size()) return true;
  // With one out, every commit is on both of the others.
  return counted < members.size() && (counted_present == counted || counted_trusted > 0);
}

std::vector<HostId> awaited_members(const std::vector<Member>& members, const Standings& standing) {
  if (is_quorum(members, standing)) return {};
  std::vector<HostId> absent;
  size_t present = 0;
  for (const Member& member : members) {
    if (standing(member) == Standing::absent) absent.push_back(member.host);
    if (standing(member) >= Standing::suspect) ++present;
  }
  if (2 * present <= members.size()) absent.clear();
  return absent;
}

bool same_replicas(const std::vector<Member>& some, const std::vector<Member>& others) {
  return std::ranges::equal(some, others, {}, &Member::replica, &Member::replica);
}

}  // namespace keel
