#include "vm/runner/image.h"

#include <unistd.h>

#include <cstring>

#include "vm/runner/system.h"

namespace keel::vm {

void Image::read_file(int fd, uint64_t offset, std::span<char> out) const {
  while (!out.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(pread(fd, out.data(), out.size(), static_cast<off_t>(offset)));
    if (size < 0) give_up(Errc::corrupt, "cannot read the %s image: %s", name_, strerrordesc_np(errno));
    if (size == 0) break;
    out = out.subspan(size);
    offset += size;
  }
  std::ranges::fill(out, 0);
}

Image::Sums Image::read_sums(PageRun run) const {
  Sums sums{};
  read_file(sums_fd_, run.first * sizeof(uint64_t),
            {reinterpret_cast<char*>(sums.data()), run.count() * sizeof(uint64_t)});
  return sums;
}

uint32_t Image::read_pages(PageRun run, const Sums& sums, char* out) const {
  read_file(pages_fd_, address_of(run.first), {out, run.bytes()});
  uint32_t with_data = 0;
  for (uint32_t i = 0; i < run.count(); ++i) {
    if (page_sum(out + address_of(i)) != sums[i]) {
      give_up(Errc::corrupt, "page %u of the %s image fails its checksum", run.first + i, name_);
    }
    if (sums[i] != 0) with_data |= 1U << i;
  }
  return with_data;
}

uint32_t Image::read(PageRun run, char* out) const { return read_pages(run, read_sums(run), out); }

uint32_t Image::read_sparse(PageRun run, char* out) const {
  const Sums sums = read_sums(run);
  // Sums of zero could themselves be damage, so they are believed only beside a hole.
  if (sums == Sums{}) {
    const off_t data = lseek(pages_fd_, static_cast<off_t>(address_of(run.first)), SEEK_DATA);
    if (data < 0 ? errno == ENXIO : static_cast<uint64_t>(data) >= address_of(run.end)) return 0;
  }
  return read_pages(run, sums, out);
}

}  // namespace keel::vm
