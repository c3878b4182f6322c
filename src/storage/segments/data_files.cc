#include "storage/segments/data_files.h"

#include <algorithm>

#include "storage/sure_reads.h"
#include "storage/try.h"

namespace keel::storage::segments {

DataLayout::Place DataLayout::place_of(uint64_t address) const {
  const uint64_t number = address / segment_size;
  if (number < spread) return {0, address};
  const size_t file = (number - spread) % kDataNames.size();
  const uint64_t before = (number - spread) / kDataNames.size() + (file == 0 ? spread : 0);
  return {file, before * segment_size + address % segment_size};
}

uint64_t DataLayout::address_of(Place place) const {
  const uint64_t before = place.offset / segment_size;
  if (place.file == 0 && before < spread) return place.offset;
  const uint64_t turns = before - (place.file == 0 ? spread : 0);
  return (spread + turns * kDataNames.size() + place.file) * segment_size + place.offset % segment_size;
}

Result<std::shared_ptr<DataFiles>> DataFiles::open(FileSystem& files, DataLayout layout, Access access) {
  std::shared_ptr<DataFiles> data(new DataFiles(layout));
  for (size_t index = 0; index < layout.files(); ++index) {
    auto file = files.open(kDataNames[index], access);
    if (!file && file.error().code == Errc::not_found) continue;
    KEEL_TRY(file);
    if (access == Access::write) KEEL_TRY((*file)->expect_durable_writes());
    data->files_[index] = std::move(*file);
  }
  return data;
}

std::shared_ptr<DataFiles> DataFiles::with_sure_reads(FileSystem& files) const {
  std::shared_ptr<DataFiles> sure(new DataFiles(layout()));
  for (size_t index = 0; index < sure->layout().files(); ++index)
    sure->files_[index] = storage::with_sure_reads(files_[index], files);
  return sure;
}

Result<> DataFiles::prepare_spread(FileSystem& files) {
  KEEL_ASSERT(spread_ == DataLayout::kNoSpread);
  for (size_t index = 1; index < kDataNames.size(); ++index) {
    auto file = files.open(kDataNames[index], Access::write);
    KEEL_TRY(file);
    // An older store may have been put back beside it, and a start would take its frames for lost ones.
    const auto size = (*file)->size();
    KEEL_TRY(size);
    if (*size > 0) KEEL_TRY((*file)->resize(0).and_then([&] { return (*file)->sync(); }));
    KEEL_TRY((*file)->expect_durable_writes());
    files_[index] = std::move(*file);
  }
  return files.sync();
}

DataFiles::Found DataFiles::find(uint64_t address) const {
  const DataLayout::Place place = layout().place_of(address);
  return {files_[place.file].get(), place.offset};
}

DataFiles::Found DataFiles::find_to_write(uint64_t address, uint64_t size) const {
  const Found found = find(address);
  KEEL_ASSERT(found.file != nullptr && size <= left_in_segment(address));
  return found;
}

Result<> DataFiles::read(uint64_t address, std::span<char> out) const {
  while (!out.empty()) {
    const std::span<char> part = out.first(std::min(out.size(), left_in_segment(address)));
    if (const auto [file, offset] = find(address); file != nullptr) {
      KEEL_TRY(file->read(offset, part));
    } else {
      std::ranges::fill(part, 0);
    }
    address += part.size();
    out = out.subspan(part.size());
  }
  return {};
}

Result<bool> DataFiles::read_what_is_left(uint64_t address, std::span<char> out) const {
  return storage::read_what_is_left(address, out,
                                    [this](uint64_t at, std::span<char> part) { return read(at, part); });
}

void DataFiles::prefetch(uint64_t address, uint64_t size) const {
  for (const uint64_t end = address + size; address < end; address += left_in_segment(address)) {
    if (const auto [file, offset] = find(address); file != nullptr)
      file->prefetch(offset, std::min(end - address, left_in_segment(address)));
  }
}

Result<> DataFiles::write(uint64_t address, std::string_view bytes) {
  const auto [file, offset] = find_to_write(address, bytes.size());
  return file->write(offset, bytes);
}

Result<> DataFiles::write_durably(uint64_t address, std::string_view bytes) {
  const auto [file, offset] = find_to_write(address, bytes.size());
  return file->write_durably(offset, bytes);
}

void DataFiles::evict(uint64_t address, uint64_t size) {
  const auto [file, offset] = find_to_write(address, size);
  file->evict(offset, size);
}

Result<> DataFiles::sync() {
  for (const auto& file : std::span(files_).first(layout().files())) KEEL_TRY(file->sync());
  return {};
}

Result<> DataFiles::reserve(uint64_t number) {
  const auto [file, offset] = find_to_write(number * segment_size_, segment_size_);
  return file->reserve(offset, segment_size_);
}

Result<> DataFiles::discard(uint64_t number) {
  const auto [file, offset] = find_to_write(number * segment_size_, segment_size_);
  return file->discard(offset, segment_size_);
}

Result<bool> DataFiles::is_covered(uint64_t number) const {
  const Found found = find(number * segment_size_);
  if (found.file == nullptr) return false;
  return found.file->size().map([&](uint64_t size) { return found.offset + segment_size_ <= size; });
}

Result<bool> DataFiles::has_blocks(uint64_t number) const {
  const Found found = find(number * segment_size_);
  if (found.file == nullptr) return false;
  return found.file->next_data(found.offset).map([&](std::optional<uint64_t> data) {
    return data && *data < found.offset + segment_size_;
  });
}

bool DataFiles::is_shared(uint64_t number) const {
  const auto [file, offset] = find_to_write(number * segment_size_, segment_size_);
  return !file->shared(offset, segment_size_).empty();
}

std::vector<uint64_t> DataFiles::shared_segments() const {
  const DataLayout now = layout();
  std::vector<uint64_t> numbers;
  for (size_t index = 0; index < now.files(); ++index) {
    for (const auto& [start, end] : files_[index]->shared(0, files_[index]->size().value_or(0))) {
      for (uint64_t offset = start; offset < end; offset += left_in_segment(offset))
        numbers.push_back(now.address_of({index, offset}) / segment_size_);
    }
  }
  return numbers;
}

Result<uint64_t> DataFiles::end() const {
  const DataLayout now = layout();
  uint64_t end = 0;
  for (size_t index = 0; index < now.files(); ++index) {
    const auto size = files_[index] ? files_[index]->size() : 0;
    KEEL_TRY(size);
    if (*size > 0) end = std::max(end, now.address_of({index, *size - 1}) / segment_size_ + 1);
  }
  return end;
}

}  // namespace keel::storage::segments
