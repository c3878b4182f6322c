#include "storage/images.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "storage/format.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

// Beyond this a copy goes at the speed of the disk, not of the page cache, so that its end is quick.
constexpr size_t kDirtyInCopy = 1 * MiB / kPageSize;

Result<std::unique_ptr<File>> open_sized(FileSystem& files, const std::string& name, uint64_t size) {
  auto file = files.open(name, Access::write);
  KEEL_TRY(file);
  const auto present = (*file)->size();
  KEEL_TRY(present);
  if (*present != size) KEEL_TRY((*file)->resize(size));
  return file;
}

Result<> check_size(FileSystem& files, const std::string& name, uint64_t size) {
  const auto present = files.open(name, Access::read).and_then([](const auto& file) { return file->size(); });
  KEEL_TRY(present);
  if (*present != size) return fail(Errc::corrupt, "{} has {} bytes instead of {}", name, *present, size);
  return {};
}

}  // namespace

Result<std::shared_ptr<Images>> Images::open(FileSystem& files, const ReplicaMeta& meta, uint64_t number) {
  auto images = std::make_shared<Images>();
  for (const Space space : kSpaces) {
    const uint32_t count = meta.sizes.pages(space);
    auto pages = open_sized(files, pages_name(meta.vm, number, space), Image::pages_size(count));
    KEEL_TRY(pages);
    auto sums = open_sized(files, sums_name(meta.vm, number, space), Image::sums_size(count));
    KEEL_TRY(sums);
    images->images_[static_cast<size_t>(space)] =
        std::make_unique<Image>(count, std::move(*pages), std::move(*sums));
  }
  return images;
}

Result<> Images::check(FileSystem& files, const ReplicaMeta& meta, uint64_t number) {
  for (const Space space : kSpaces) {
    const uint32_t count = meta.sizes.pages(space);
    KEEL_TRY(check_size(files, pages_name(meta.vm, number, space), Image::pages_size(count)));
    KEEL_TRY(check_size(files, sums_name(meta.vm, number, space), Image::sums_size(count)));
  }
  return {};
}

std::vector<std::string> Images::names(VmId vm, uint64_t number) {
  std::vector<std::string> names;
  for (const Space space : kSpaces) {
    names.push_back(pages_name(vm, number, space));
    names.push_back(sums_name(vm, number, space));
  }
  return names;
}

std::vector<LazyFile*> Images::files() {
  std::vector<LazyFile*> files;
  for (const auto& one : images_) std::ranges::copy(one->files(), std::back_inserter(files));
  return files;
}

Result<> Images::apply(std::span<const Checkpoint> checkpoints) {
  forget_hashed();
  std::vector<Bytes> unpacked;
  std::vector<std::string_view> changes;
  for (const Checkpoint& checkpoint : checkpoints) {
    for (const Bytes& part : checkpoint.changes()) changes.push_back(unpacked.emplace_back(part).view());
  }
  return patch(changes);
}

// Sorting lets a page that many checkpoints touch be written once, and neighbours be written together.
Result<> Images::patch(std::span<const std::string_view> changes) {
  std::array<std::vector<Patch>, kSpaces.size()> patches;
  std::array<bool, kSpaces.size()> cleared{};
  for (std::string_view rest : changes) {
    while (const auto patch = take_patch(rest)) {
      const auto index = static_cast<size_t>(patch->header.space);
      if (patch->header.kind == PatchKind::clear) {
        cleared[index] = true;
        patches[index].clear();
      } else {
        patches[index].push_back(*patch);
      }
    }
  }
  const auto watching = instants();
  for (const Space space : kSpaces) {
    const auto index = static_cast<size_t>(space);
    for (const auto& instant : watching) {
      if (cleared[index]) instant->before_clear(space);
      for (const Patch& patch : patches[index]) instant->before_patch(space, patch.header.page);
    }
    if (cleared[index]) KEEL_TRY(image(space).clear());
    std::ranges::stable_sort(patches[index], {}, [](const Patch& patch) { return patch.header.page; });
    KEEL_TRY(image(space).patch(patches[index]));
  }
  return {};
}

Result<Bytes> Images::read_state(const Unsettled& unsettled) const {
  const Image& state = image(Space::state);
  PageCheck check(Space::state, unsettled);
  std::string bytes;
  const auto keep = [&](uint32_t page, const char* content, uint64_t sum) -> Result<> {
    KEEL_TRY(check(page, content, page_sum(content), sum));
    if (all_zeros(content)) return {};
    bytes.resize(Image::pages_size(page));
    bytes.append(content, kPageSize);
    return {};
  };
  for (uint32_t page = 0; page < state.page_count();) {
    const auto first = state.next_used(page);
    KEEL_TRY(first);
    const uint32_t count = std::min(kWindowPages, state.page_count() - *first);
    KEEL_TRY(state.visit(*first, count, keep));
    page = *first + count;
  }
  return Bytes(std::move(bytes));
}

Result<Bytes> Images::read_pages(Space space, std::span<const uint32_t> pages,
                                 const Unsettled& unsettled) const {
  PageCheck check(space, unsettled);
  std::string changes(pages.size() * kMaxPatchSize, '\0');
  char* out = changes.data();
  std::array<char, kPageSize> content;
  for (const uint32_t page : pages) {
    const auto recorded = image(space).read_sums(page, 1);
    KEEL_TRY(recorded);
    KEEL_TRY(image(space).read_page(page, content.data()));
    char* const start = std::exchange(out, write_page_patch(out, space, page, content.data()));
    PatchHeader header;
    std::memcpy(&header, start, sizeof header);
    KEEL_TRY(check(page, content.data(), header.sum, recorded->front()));
    // An excused page keeps the sum that it fails: if it is damaged after all, the copy shows that too.
    header.sum = recorded->front();
    std::memcpy(start, &header, sizeof header);
  }
  changes.resize(out - changes.data());
  return Bytes(std::move(changes));
}

Result<std::vector<uint64_t>> Images::read_sums(PageRange range) const {
  return image(range.space).read_sums(range.first, range.count);
}

Result<std::optional<uint32_t>> Images::scrub(Space space, uint32_t page) const {
  const Image& scrubbed = image(space);
  const auto first = scrubbed.next_used(std::min(page, scrubbed.page_count()));
  KEEL_TRY(first);
  const uint32_t count = std::min(kWindowPages, scrubbed.page_count() - *first);
  KEEL_TRY(scrubbed.visit(*first, count, [space](uint32_t at, const char* bytes, uint64_t sum) -> Result<> {
    if (page_sum(bytes) != sum) return corrupt_page(space, at);
    return {};
  }));
  if (*first + count == scrubbed.page_count()) return std::nullopt;
  return *first + count;
}

Result<std::vector<uint64_t>> Images::hash_pages(PageRange range) {
  std::vector<bool>& hashed = hashed_[static_cast<size_t>(range.space)];
  hashed.resize(image(range.space).page_count());
  KEEL_ASSERT(uint64_t{range.first} + range.count <= hashed.size());
  const auto end = hashed.begin() + range.first + range.count;
  for (auto run = std::find(hashed.begin() + range.first, end, false); run != end;
       run = std::find(run, end, false)) {
    const auto run_end = std::find(run, end, true);
    KEEL_TRY(hash_run(range.space, run - hashed.begin(), run_end - run));
    std::fill(run, run_end, true);
  }
  return read_sums(range);
}

Result<> Images::hash_run(Space space, uint32_t first, uint32_t count) {
  Image& hashed = image(space);
  return hashed.visit(first, count, [&](uint32_t page, const char* bytes, uint64_t recorded) -> Result<> {
    const uint64_t sum = page_sum(bytes);
    return sum == recorded ? Result<>{} : hashed.write_sums(page, {&sum, 1});
  });
}

Result<> Images::write_pages(std::string_view changes) {
  KEEL_TRY(patch({&changes, 1}));
  for (LazyFile* file : files()) KEEL_TRY(file->write_back_to(kDirtyInCopy));
  while (const auto patch = take_patch(changes)) {
    const PatchHeader& header = patch->header;
    std::vector<bool>& hashed = hashed_[static_cast<size_t>(header.space)];
    if (header.kind == PatchKind::clear || header.page >= hashed.size()) continue;
    hashed[header.page] = header.kind == PatchKind::whole ? page_sum(patch->payload.data()) == header.sum
                                                          : header.kind == PatchKind::zero && header.sum == 0;
  }
  return {};
}

std::shared_ptr<Instant> Images::watch(PageSink sink, bool check_sums) {
  const std::array<const Image*, kSpaces.size()> all{&image(Space::memory), &image(Space::disk),
                                                     &image(Space::state)};
  auto instant = std::make_shared<Instant>(all, std::move(sink), check_sums);
  instants_.push_back(instant);
  return instant;
}

void Images::abandon_instants(const Error& why) {
  for (const auto& instant : instants()) instant->abandon(why);
}

std::vector<std::shared_ptr<Instant>> Images::instants() {
  std::erase_if(instants_, [](const auto& instant) { return instant.expired(); });
  std::vector<std::shared_ptr<Instant>> kept;
  for (const auto& weak : instants_) {
    if (auto instant = weak.lock()) kept.push_back(std::move(instant));
  }
  return kept;
}

}  // namespace keel::storage
