// Bytes that came ahead of their turn, and the blocks that report them (RFC 2018).
#pragma once

#include <map>

#include "tcp/buffer.h"
#include "tcp/position.h"

namespace keel::tcp {

class Reassembly {
 public:
  explicit Reassembly(Commons& commons) : commons_(commons), runs_(commons.settings.memory) {}
  Reassembly(const Reassembly&) = delete;
  Reassembly& operator=(const Reassembly&) = delete;
  ~Reassembly() { clear(); }

  bool empty() const { return runs_.empty(); }
  size_t footprint() const { return footprint_; }
  bool holds(Position begin, Position end) const;

  // Where bytes overlap, the earlier ones stay. False if memory ran out before it had all.
  bool insert(Position begin, std::string_view bytes);
  // Forgets all before `next`, and gives some of the bytes that begin there, if it has any.
  std::string_view advance_to(Position next);
  void clear();

  // Adds blocks until there are `most`: first those that changed last, as the peer is least likely to know
  // them.
  void report(SackBlocks& out, size_t most) const;

 private:
  // By where each begins. No two touch.
  using Runs = std::pmr::map<Position, Buffer>;

  static Position end_of(const Runs::value_type& run) { return run.first + run.second.size(); }
  Runs::const_iterator run_with(Position position) const;
  Runs::iterator run_reaching(Position position);
  void note_latest(Position position);
  void erase(Runs::iterator run);

  Commons& commons_;
  Runs runs_;
  size_t footprint_ = 0;
  std::array<Position, 4> latest_{};  // A position in each of the runs that changed last, the newest first.
};

}  // namespace keel::tcp
