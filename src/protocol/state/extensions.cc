#include "protocol/state/extensions.h"

#include <algorithm>

namespace keel {

void Extensions::index() {
  for (auto entry = all_.begin(); entry != all_.end(); ++entry) {
    by_name_.insert(entry);
    const uint32_t kind = entry->first.first;
    if (firsts_.empty() || firsts_.back().kind != kind) firsts_.push_back({kind, entry});
  }
}

void Extensions::set(Name name, std::string value) {
  const uint32_t kind = name.first;
  const auto first = std::ranges::lower_bound(firsts_, kind, {}, &First::kind);
  const auto known = by_name_.find(name);
  if (!value.empty()) {
    if (known != by_name_.end()) return void((*known)->second = std::move(value));
    // Most keys are ids, which rise.
    const auto next_kind = std::ranges::upper_bound(firsts_, kind, {}, &First::kind);
    const const_iterator place = next_kind != firsts_.end() ? next_kind->entry : end();
    const const_iterator entry =
        *by_name_.insert(all_.emplace_hint(place, std::move(name), std::move(value))).first;
    if (first == firsts_.end() || first->kind != kind) return void(firsts_.insert(first, {kind, entry}));
    if (entry->first < first->entry->first) first->entry = entry;
    return;
  }
  if (known == by_name_.end()) return;
  const const_iterator entry = *known;
  by_name_.erase(known);
  if (entry == first->entry && (++first->entry == end() || first->entry->first.first != kind))
    firsts_.erase(first);
  all_.erase(entry);
}

Extensions::const_iterator Extensions::lower_bound(const Name& name) const {
  const auto first = std::ranges::lower_bound(firsts_, name.first, {}, &First::kind);
  if (first == firsts_.end()) return end();
  return first->kind > name.first || name <= first->entry->first ? first->entry : all_.lower_bound(name);
}

Extensions::const_iterator Extensions::find(const Name& name) const {
  if (!std::ranges::binary_search(firsts_, name.first, {}, &First::kind)) return end();
  const auto known = by_name_.find(name);
  return known != by_name_.end() ? const_iterator(*known) : end();
}

}  // namespace keel
