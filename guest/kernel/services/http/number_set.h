// A set of numbers below 2^63, kept as runs of those that are one stride apart.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

namespace keel::kernel {

// It never loses a number, and never claims one that was not added. At its limit it first looks for a longer
// stride, which parts counters that take turns in one range. Failing that, it fills the narrowest gaps
// between runs, and is unsure of those runs. Such gaps lie among the numbers that a counter has passed, while
// the gaps ahead of counters are wide. With a range for each process, all gaps are as wide, so it also spares
// those in which it is told to expect more.
//
// Random numbers would come to meet those runs, so at the limit they are kept one by one instead. Once there
// are too many of those too, it is unsure of every other number below the highest.
class NumberSet {
 public:
  enum class Has : uint8_t { no, yes, unsure };

  NumberSet(size_t bytes_of_runs, size_t most_scattered)
      : most_runs_(bytes_of_runs / sizeof(Run)), most_scattered_(most_scattered) {}

  // Unless it `may_grow`, its present size is its limit. After std::bad_alloc, call it again.
  void add(uint64_t number, bool may_grow = true);
  Has has(uint64_t number) const;
  bool has_scattered() const { return scattered_ > 0; }

  // Gives numbers that counters have yet to reach.
  std::function<std::vector<uint64_t>()> expected = [] { return std::vector<uint64_t>(); };
  // Is offered each scattered number first. If it takes one, this set does not have that.
  std::function<bool(uint64_t)> keeps_elsewhere = [](uint64_t) { return false; };

 private:
  // Orders numbers by their remainders first. The lanes are so far apart that no run spans two.
  struct Lanes {
    uint64_t stride = 1;

    uint64_t width() const { return UINT64_MAX / stride; }
    uint64_t place_of(uint64_t number) const { return number % stride * width() + number / stride; }
    uint64_t number_at(uint64_t place) const { return place % width() * stride + place / width(); }
  };

  // Of consecutive places.
  struct Run {
    uint64_t first = 0;
    uint64_t more : 63 = 0;
    uint64_t unsure : 1 = 0;

    uint64_t last() const { return first + more; }
    uint64_t gap_to(const Run& next) const { return next.first - last() - 1; }
    void take_in(const Run& next);
  };

  // Joins each run to the one before it if `fills` is true of the two, which it sees in order.
  template <class Predicate>
  void join(Predicate fills);
  uint64_t common_period() const;  // A multiple of those with which the runs repeat here and there.
  bool lengthen_stride();          // Only if that saves runs.
  std::vector<uint64_t> spared_places(size_t most) const;  // In order.
  void fill_narrowest(size_t gaps);

  bool batch_is_scattered() const;
  void keep_batch_in_runs(size_t most_runs);
  void keep_scattered(uint64_t number);

  size_t most_runs_;
  size_t most_scattered_;
  Lanes lanes_;
  std::deque<Run> runs_;  // In order, with a gap after each.
  // Numbers enter `runs_` in batches, since one insertion changes all the pages after it.
  std::set<uint64_t> batch_;
  // Short sorted lists of scattered numbers, each by the least that it may hold.
  std::map<uint64_t, std::vector<uint64_t>> leaves_{{0, {}}};
  size_t scattered_ = 0;
  uint64_t highest_ = 0;
};

}  // namespace keel::kernel
