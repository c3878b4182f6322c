#include "protocol/wire/submission.h"

#include "protocol/wire/wire_schema.h"

namespace keel {

std::string encode_numbering(const Numbering& numbering) { return protobuf::encode(numbering); }

Result<Numbering> decode_numbering(std::string bytes) {
  return protobuf::decode<Numbering>(Bytes(std::move(bytes)));
}

}  // namespace keel
