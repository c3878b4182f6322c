#include "vm/layout.h"
#include "vm/loader.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace keel;
  constexpr uint32_t kPages = vm::page_of(kMinMemory);
  const auto loaded = load_program({reinterpret_cast<const char*>(data), size}, {"argument"}, kPages);
  KEEL_ASSERT(!loaded || valid_changes(loaded->view(), {kPages, 0}, Author::guest));
  return 0;
}
