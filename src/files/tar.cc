#include "files/tar.h"

namespace keel::files {
namespace {

std::string complaint_of(const Archive& source) {
  const char* why = archive_error_string(source.get());
  return why != nullptr ? why : "it is damaged";
}

}  // namespace

bool proceeds(const Archive& source, int status) {
  if (status < ARCHIVE_OK && status != ARCHIVE_WARN) throw Error{Errc::invalid, complaint_of(source)};
  return status != ARCHIVE_EOF;
}

// After most warnings libarchive has passed over a part of the archive. It does no harm if a name keeps its
// bytes for lack of a character set, or if an access list is left out. Only the text tells them apart.
bool proceeds_whole(const Archive& source, int status) {
  if (status == ARCHIVE_WARN) {
    const std::string why = complaint_of(source);
    if (why.find("can't be converted") == std::string::npos && why.find("SCHILY.acl") == std::string::npos)
      throw Error{Errc::invalid, why};
  }
  return proceeds(source, status);
}

std::string_view each_entry(std::string_view tar, const VisitEntry& visit) {
  const Archive source(archive_read_new(), archive_free);
  archive_read_support_format_tar(source.get());
  proceeds(source, archive_read_open_memory(source.get(), tar.data(), tar.size()));
  for (archive_entry* entry = nullptr;
       proceeds_whole(source, archive_read_next_header(source.get(), &entry));) {
    const char* name = archive_entry_pathname(entry);
    visit(source, *entry, name != nullptr ? name : "");
  }
  return tar.substr(std::min<size_t>(archive_read_header_position(source.get()), tar.size()));
}

uint64_t data_bytes(archive_entry* entry) {
  if (archive_entry_sparse_reset(entry) == 0) return archive_entry_size(entry);
  uint64_t total = 0;
  for (la_int64_t at = 0, size = 0; archive_entry_sparse_next(entry, &at, &size) == ARCHIVE_OK;)
    total += size;
  return total;
}

Archive write_gnu_tar(std::string& out) {
  Archive sink(archive_write_new(), archive_free);
  archive_write_set_format_gnutar(sink.get());
  proceeds(sink, archive_write_open(sink.get(), &out, nullptr, append, nullptr));
  return sink;
}

Archive write_pax_tar(std::string& out) {
  Archive sink(archive_write_new(), archive_free);
  archive_write_set_format_pax(sink.get());
  archive_write_set_options(sink.get(), "hdrcharset=BINARY");
  proceeds(sink, archive_write_open(sink.get(), &out, nullptr, append, nullptr));
  return sink;
}

la_ssize_t append(archive*, void* out, const void* data, size_t size) {
  static_cast<std::string*>(out)->append(static_cast<const char*>(data), size);
  return static_cast<la_ssize_t>(size);
}

}  // namespace keel::files
