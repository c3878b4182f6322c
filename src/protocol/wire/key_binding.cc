#include "protocol/wire/key_binding.h"

#include <algorithm>

#include "base/protobuf.h"

namespace keel {

using BoundHeader = KeyBinding::Header;
KEEL_FIELDS(BoundHeader, (1, name), (2, value), (3, is_credential), (4, claims), (660, lasting));
KEEL_FIELDS(KeyBinding, (1, request), (2, holder), (3, headers), (660, upload));

namespace {

bool has_credentials_of(const KeyBinding& one, const KeyBinding& other) {
  return std::ranges::all_of(other.headers, [&](const BoundHeader& wanted) {
    const auto own = std::ranges::find(one.headers, wanted.name, &BoundHeader::name);
    const BoundHeader has = own == one.headers.end() ? BoundHeader{.lasting = 0} : *own;
    return wanted.value == has.value || (wanted.lasting && wanted.lasting == has.lasting) ||
           (!wanted.is_credential && (wanted.claims == 0 || wanted.claims == has.claims));
  });
}

}  // namespace

std::string encode_binding(KeyBinding binding) {
  std::string encoding = protobuf::encode(binding);
  if (encoding.size() <= KeyBinding::kLongestEncoding) return encoding;
  // A request with a hundred tokens. Without this field, its repeats only have to agree in more.
  for (BoundHeader& header : binding.headers) header.lasting.reset();
  return protobuf::encode(binding);
}

bool is_bound_alike(std::string_view first, std::string_view repeat) {
  const auto was = protobuf::decode<KeyBinding>(Bytes(nullptr, first));
  const auto is = protobuf::decode<KeyBinding>(Bytes(nullptr, repeat));
  if (!was || !is) return false;
  const bool is_same_request = was->request == is->request || (was->upload != 0 && was->upload == is->upload);
  return is_same_request && (was->holder == 0 || was->holder == is->holder) &&
         has_credentials_of(*is, *was) && has_credentials_of(*was, *is);
}

}  // namespace keel
