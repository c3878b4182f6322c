// Mends a damaged replica in place, so that neither its log nor its sound pages are given up. It reads every
// page again, and asks the VM's other hosts for each that still fails its sum. The sum names the content, so
// any host may supply it: one that is behind, half copied or damaged elsewhere too. A page whose sum is
// lost, or that has since changed, is named by its place in the log that the two hosts share.
// Before that it asks for the checkpoints that are holes in its log.
#pragma once

#include "base/lifetime.h"
#include "protocol/context.h"
#include "protocol/replica/log.h"

namespace keel {

// The replica must apply nothing while it has one.
class Mender {
 public:
  struct Hooks {
    std::function<void(Bytes changes, std::function<void()> done)> write;
    std::function<void(const std::vector<Checkpoint>&, std::function<void()> done)> fill_holes;
    std::function<void()> mended;  // Every page has passed. It may destroy the mender.
  };

  Mender(Context& context, const ReplicaMeta& meta, const Log& log, Position applied, Hooks hooks)
      : context_(context), meta_(meta), log_(log), applied_(applied), hooks_(std::move(hooks)) {}

  void tick();
  void on(const PagesFound& found);

  // Some page has not been found in time, so a copy is the better hope. It goes on asking.
  bool stuck() const { return stuck_; }
  Duration age() const { return context_.now() - began_; }

 private:
  PageRange range() const;
  void check();
  void pass(uint32_t pages);
  void ask(const std::vector<uint64_t>& read, const std::vector<uint64_t>& recorded);
  void send_to_others(const PagesWanted& wanted);
  void fill_holes(std::vector<Checkpoint> found);
  void note_progress();

  Context& context_;
  const ReplicaMeta& meta_;
  const Log& log_;
  const Position applied_;
  Hooks hooks_;
  const Time began_ = context_.now();
  size_t space_ = 0;  // With `place_`, the first that has not passed.
  uint32_t place_ = 0;
  std::map<uint32_t, uint64_t> wanted_;  // The sums of the pages that were last asked for.
  std::optional<Time> asked_at_;
  bool busy_ = false;  // The store is reading or writing for it.
  bool stuck_ = false;
  Lifetime life_;
};

// Answers another host's mender from the images and the log. `life` covers both.
void find_pages(Context& context, const ReplicaMeta& meta, const Log& log, CheckpointNumber applied,
                const Lifetime& life, const HostId& asker, const PagesWanted& wanted);

}  // namespace keel
