#include "bank/log_reader.h"

#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>

namespace keel::bank {
namespace {

namespace fs = std::filesystem;
namespace ipc = boost::interprocess;

// Small, because sending a page holds up the thread that answers hosts.
constexpr size_t kPageBytes = 128 * KiB;
constexpr std::string_view kSegmentExtension = ".log";

template <class Read>
auto catch_io(const fs::path& directory, Read read) -> decltype(read()) {
  try {
    return read();
  } catch (const std::exception& error) {
    return fail(Errc::io, "cannot read the log in {}: {}", directory.string(), error.what());
  }
}

tl::unexpected<Error> no_frame(const fs::path& directory, uint64_t offset) {
  return fail(Errc::invalid, "the log in {} has nothing at offset {}", directory.string(), offset);
}

}  // namespace

fs::path LogFiles::segment(uint64_t index) const {
  return directory / fmt::format("{:08}{}", index, kSegmentExtension);
}

Result<AuditPage> LogReader::page(uint64_t offset) {
  return catch_io(files_.directory, [&]() -> Result<AuditPage> {
    auto frame = frame_at(offset);
    if (!frame) return no_frame(files_.directory, offset);
    AuditPage page{.next = offset};
    for (size_t bytes = 0; bytes < kPageBytes;) {
      auto next = frame_after(*frame);
      if (!next) break;
      auto entries = decode_entries(*frame);
      if (!entries) return pass_on(entries);
      for (AuditEntry& entry : *entries) {
        entry.durable_ns = next->header.previous_durable_ns;
        page.entries.push_back(std::move(entry));
      }
      bytes += frame->header.size;
      page.next = next->header.offset;
      frame = std::move(next);
    }
    return page;
  });
}

Result<std::vector<AuditEntry>> LogReader::last_entries(uint64_t offset) {
  return catch_io(files_.directory, [&]() -> Result<std::vector<AuditEntry>> {
    const auto frame = frame_at(offset);
    return frame ? decode_entries(*frame) : no_frame(files_.directory, offset);
  });
}

Result<std::optional<Frame>> LogReader::recover(const std::function<Result<>(const AuditEntry&)>& visit) {
  return catch_io(files_.directory, [&]() -> Result<std::optional<Frame>> {
    std::optional<Frame> last;
    uint64_t end = 0;
    for (auto frame = frame_at(0); frame; frame = frame_after(*frame)) {
      const auto entries = decode_entries(*frame);
      if (!entries) return pass_on(entries);
      for (const AuditEntry& entry : *entries) {
        if (auto visited = visit(entry); !visited) return pass_on(visited);
      }
      last = frame;
      end = frame->end();
    }
    // One frame is written at a time, so a whole one further on shows that this one had been synced.
    if (any_frame_from(end)) {
      return fail(Errc::corrupt, "the log in {} is damaged at offset {}, in entries that were confirmed",
                  files_.directory.string(), end);
    }
    return last;
  });
}

Bytes LogReader::segment(uint64_t index) {
  if (!mapped_.empty() && index == mapped_index_) return mapped_;
  const fs::path path = files_.segment(index);
  if (!fs::exists(path)) return {};
  if (fs::file_size(path) != files_.segment_size) {
    throw std::runtime_error(fmt::format("{} has the wrong size", path.filename().string()));
  }
  const auto region =
      std::make_shared<ipc::mapped_region>(ipc::file_mapping(path.c_str(), ipc::read_only), ipc::read_only);
  mapped_index_ = index;
  return mapped_ = Bytes(region, {static_cast<const char*>(region->get_address()), region->get_size()});
}

std::optional<Frame> LogReader::frame_at(uint64_t offset) {
  const uint64_t index = offset / files_.segment_size;
  return decode_frame(segment(index), index * files_.segment_size, offset);
}

std::optional<Frame> LogReader::frame_after(const Frame& frame) {
  const uint64_t next_segment = (frame.header.offset / files_.segment_size + 1) * files_.segment_size;
  for (const uint64_t offset : {frame.end(), next_segment}) {
    auto next = frame_at(offset);
    if (next && next->header.previous_checksum == frame.header.checksum) return next;
  }
  return std::nullopt;
}

bool LogReader::any_frame_from(uint64_t offset) {
  for (const fs::path& file : fs::directory_iterator(files_.directory)) {
    if (file.extension() != kSegmentExtension) continue;
    const uint64_t index = std::strtoull(file.stem().c_str(), nullptr, 10);
    const uint64_t start = index * files_.segment_size;
    const Bytes bytes = segment(index);
    for (uint64_t at = std::max(start, offset); at < start + bytes.size(); at += kFrameAlignment) {
      if (decode_frame(bytes, start, at)) return true;
    }
  }
  return false;
}

}  // namespace keel::bank
