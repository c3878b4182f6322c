#include "config/selector.h"

#include <fnmatch.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>

#include "protocol/limits.h"

namespace keel {

Result<Selector> Selector::parse(const std::string& text) {
  Selector selector;
  selector.text_ = text;
  if (text.empty()) return selector;
  std::vector<std::string> parts;
  for (const std::string& part : boost::split(parts, text, [](char c) { return c == ','; })) {
    const size_t equals = std::min(part.find('='), part.size());
    Term term{part.substr(0, equals), part.substr(std::min(equals + 1, part.size()))};
    term.negated = term.key.ends_with('!');
    if (term.negated) term.key.pop_back();
    // A mistyped value must not make != match every VM.
    std::string sample = term.pattern;
    std::ranges::replace(sample, '*', 'x');
    if (!limits::valid_name(term.key) || !limits::valid_name(sample))
      return fail(Errc::invalid,
                  "{:?} must be KEY=VALUE or KEY!=VALUE, where * in a value stands for any text", part);
    selector.terms_.push_back(std::move(term));
  }
  return selector;
}

bool Selector::Term::allows(const std::string& value) const {
  return (!value.empty() && fnmatch(pattern.c_str(), value.c_str(), 0) == 0) != negated;
}

bool Selector::matches(const std::string& name, const std::map<std::string, std::string>& labels) const {
  return std::ranges::all_of(terms_, [&](const Term& term) {
    return term.allows(term.key == "name" ? name : labels.contains(term.key) ? labels.at(term.key) : "");
  });
}

bool Selector::may_match(const std::string& name) const {
  return std::ranges::all_of(terms_,
                             [&](const Term& term) { return term.key != "name" || term.allows(name); });
}

}  // namespace keel
