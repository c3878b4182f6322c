// Choosing VMs by their labels, as in "app=teller,tier!=gold". No VM's name has an =, so a selector can stand
// wherever a name does.
#pragma once

#include <map>
#include <vector>

#include "base/result.h"

namespace keel {

class Selector {
 public:
  static bool is_one(std::string_view text) { return text.find('=') != std::string_view::npos; }
  // An empty text chooses every VM.
  static Result<Selector> parse(const std::string& text);

  bool matches(const std::string& name, const std::map<std::string, std::string>& labels) const;
  bool may_match(const std::string& name) const;  // Whatever its labels are.
  const std::string& text() const { return text_; }

 private:
  struct Term {
    bool allows(const std::string& value) const;

    std::string key;
    std::string pattern;
    bool negated = false;
  };

  std::string text_;
  std::vector<Term> terms_;
};

}  // namespace keel
