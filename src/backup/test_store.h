// For tests: one VM's store and images, in memory.
#pragma once

#include <sys/mman.h>

#include "backup/replay.h"
#include "os/descriptor.h"
#include "storage/try.h"

namespace keel::backup::testing {

class MemoryStore final : public ObjectStore {
 public:
  Result<> put(const std::string&, const std::string& name, std::string_view bytes) override {
    if (down && !takes_without_answer) return refusal();
    if (std::exchange(drops_next_put, false)) return {};
    if (++puts_asked % takes_one_put_in != 0) return refusal();
    KEEL_ASSERT(objects.try_emplace(name, bytes).first->second == bytes);
    ++puts;
    return down ? refusal() : Result<>();
  }

  Result<std::string> get(const std::string&, const std::string& name) override {
    if (!objects.contains(name)) return fail(Errc::not_found, "no such object");
    return objects.at(name);
  }

  Result<Removal> remove(const std::string&, std::span<const std::string>) override { return refusal(); }

  Result<Listing> list(const std::string&, const std::string& after, size_t most) override {
    if (down) return refusal();
    Listing listing;
    auto object = objects.upper_bound(after);
    for (; object != objects.end() && listing.entries.size() < most; ++object)
      listing.entries.push_back({object->first, object->second.size()});
    listing.more = object != objects.end();
    return listing;
  }

  Result<bool> has(const std::string&, const std::set<std::string>& names) override {
    if (down) return refusal();
    return std::ranges::all_of(names, [this](const std::string& name) { return objects.contains(name); });
  }

  Result<std::vector<std::string>> folders(const std::string&) override {
    if (down) return refusal();
    return {};
  }

  std::map<std::string, std::string> objects;  // Of the one VM.
  bool down = false;
  bool takes_without_answer = false;  // While it is down.
  bool drops_next_put = false;        // And confirms it.
  size_t takes_one_put_in = 1;
  size_t puts_asked = 0;
  size_t puts = 0;

 private:
  static tl::unexpected<Error> refusal() { return fail(Errc::unavailable, "the store is down"); }
};

struct Images {
  using Page = std::array<char, kPageSize>;

  void apply(const Checkpoint& checkpoint) {
    for (const Bytes& part : checkpoint.changes()) {
      for (std::string_view rest = part.view(); const auto patch = take_patch(rest);) apply(*patch);
    }
  }

  void apply(const Patch& patch) {
    const PatchHeader& header = patch.header;
    if (header.kind != PatchKind::clear) return apply_patch(patch, pages[{header.space, header.page}].data());
    std::erase_if(pages, [&](const auto& page) { return page.first.first == header.space; });
  }

  static uint64_t share(Space space, uint32_t page, const char* content) {
    return all_zeros(content) ? 0 : digest_share(page * kSpaces.size() + static_cast<size_t>(space), content);
  }

  uint64_t digest() const {
    uint64_t sum = 0;
    for (const auto& [place, content] : pages) sum += share(place.first, place.second, content.data());
    return sum;
  }

  std::map<std::pair<Space, uint32_t>, Page> pages;
};

// As Images::digest, of what a restore gives.
inline Result<uint64_t> restored_digest(ObjectStore& store, const SecretKey& key, const VmFolder& vm,
                                        const StoredObject& instant) {
  const auto chain = History::open(store, vm)->chain_to(instant);
  KEEL_TRY(chain);
  const Result<Contents> last = fetch(store, key, vm, instant);
  KEEL_TRY(last);
  const std::array files{Descriptor(memfd_create("", 0)), Descriptor(memfd_create("", 0)),
                         Descriptor(memfd_create("", 0))};
  Replay replay({*files[0], *files[1], *files[2]}, last->description.sizes);
  const auto apply = [&](const Contents& contents) { return replay.apply(contents.changes.view()); };
  for (const StoredObject& object : *chain) KEEL_TRY(fetch(store, key, vm, object).and_then(apply));
  uint64_t digest = 0;
  KEEL_TRY(replay.check([&](auto... page) { digest += Images::share(page...); }));
  return digest;
}

}  // namespace keel::backup::testing
