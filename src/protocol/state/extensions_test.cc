#include "protocol/state/extensions.h"

#include <gtest/gtest.h>

#include <random>

namespace keel {
namespace {

TEST(Extensions, AnswerAsAMapDoesThroughChangesAndCopies) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  const auto draw = [&] { return Extensions::Name(random() % 5, std::string(random() % 3, 'k')); };
  Extensions extensions;
  Extensions::Map model;
  const auto place = [](const auto& all, Extensions::const_iterator at) {
    return std::distance(all.begin(), at);
  };
  for (int step = 0; step < 20'000; ++step) {
    const Extensions::Name name = draw();
    const std::string value = random() % 2 == 0 ? "" : std::to_string(step);
    extensions.set(name, value);
    value.empty() ? void(model.erase(name)) : void(model[name] = value);
    if (step % 100 == 0) {
      const Extensions copy = extensions;
      extensions = copy;
    }
    const Extensions::Name sought = draw();
    ASSERT_EQ(Extensions::Map(extensions.begin(), extensions.end()), model);
    ASSERT_EQ(place(extensions, extensions.find(sought)), place(model, model.find(sought)));
    ASSERT_EQ(place(extensions, extensions.lower_bound(sought)), place(model, model.lower_bound(sought)));
  }
}

}  // namespace
}  // namespace keel
