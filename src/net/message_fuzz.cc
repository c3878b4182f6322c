// Any bytes as a message: decoding is safe, and what decodes survives being encoded and decoded again.
#include "protocol/wire/wire.h"
#include "protocol/wire/wire_schema.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace keel;
  const auto message = decode_message(Bytes(nullptr, {reinterpret_cast<const char*>(data), size}));
  if (!message) return 0;
  const std::string bytes = protobuf::encode(*message);
  const auto again = decode_message(Bytes(bytes));
  KEEL_ASSERT(again && protobuf::encode(*again) == bytes);
  return 0;
}
