// A replica's three images, and the work done on them.
#pragma once

#include "storage/instant.h"
#include "storage/page_check.h"

namespace keel::storage {

// One worker at a time uses it, while another may flush its files.
class Images {
 public:
  // Makes any file that is missing, and gives each its full size.
  static Result<std::shared_ptr<Images>> open(FileSystem& files, const ReplicaMeta& meta, uint64_t number);
  // Errc::not_found or Errc::corrupt unless each file is there with its full size.
  static Result<> check(FileSystem& files, const ReplicaMeta& meta, uint64_t number);
  static std::vector<std::string> names(VmId vm, uint64_t number);

  std::vector<LazyFile*> files();

  // Safe to repeat, also after it was cut short.
  Result<> apply(std::span<const Checkpoint> checkpoints);

  Result<Bytes> read_state(const Unsettled& unsettled) const;
  Result<Bytes> read_pages(Space space, std::span<const uint32_t> pages, const Unsettled& unsettled) const;
  Result<std::vector<uint64_t>> read_sums(PageRange range) const;
  // Checks one window from `page` on, and returns the page after it; nothing at the image's end.
  Result<std::optional<uint32_t>> scrub(Space space, uint32_t page) const;

  // For a copy. The first hashes each page, unless it has since `forget_hashed`, and corrects the table.
  Result<std::vector<uint64_t>> hash_pages(PageRange range);
  Result<> write_pages(std::string_view changes);
  void forget_hashed() { hashed_ = {}; }

  // It stays true to this instant for as long as the caller keeps it.
  std::shared_ptr<Instant> watch(PageSink sink, bool check_sums);
  void abandon_instants(const Error& why);

 private:
  Image& image(Space space) const { return *images_[static_cast<size_t>(space)]; }
  Result<> patch(std::span<const std::string_view> changes);
  Result<> hash_run(Space space, uint32_t first, uint32_t count);
  std::vector<std::shared_ptr<Instant>> instants();

  std::array<std::unique_ptr<Image>, kSpaces.size()> images_;
  std::array<std::vector<bool>, kSpaces.size()> hashed_;  // Pages whose recorded sum is known to be true.
  std::vector<std::weak_ptr<Instant>> instants_;
};

}  // namespace keel::storage
