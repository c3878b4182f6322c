#include "base/bytes.h"
#include "files/tree.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace keel;
  files::SparseDisk disk(2 * MiB / files::kBlockSize);
  if (files::unpack_root({reinterpret_cast<const char*>(data), size}, "/app", disk, MiB))
    (void)files::record_first_release(disk);
  return 0;
}
