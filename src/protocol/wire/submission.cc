#include "protocol/wire/submission.h"

#include "protocol/wire/wire_schema.h"

namespace keel {

std::string encode_numbering(const Numbering& numbering) { return protobuf::encode(numbering); }

Result<Numbering> decode_numbering(std::string bytes) {
  return protobuf::decode<Numbering>(Bytes(std::move(bytes)));
}

std::string encode_hostname_terms(const HostnameTerms& terms) { return protobuf::encode(terms); }

HostnameTerms decode_hostname_terms(std::string bytes) {
  return protobuf::decode<HostnameTerms>(Bytes(std::move(bytes))).value_or(HostnameTerms{});
}

}  // namespace keel
