#include "protocol/wire/key_binding.h"

#include <algorithm>

#include "base/protobuf.h"

namespace keel {

using BoundHeader = KeyBinding::Header;
KEEL_FIELDS(BoundHeader, (1, name), (2, value), (3, is_credential), (4, claims));
KEEL_FIELDS(KeyBinding, (1, request), (2, holder), (3, headers));

namespace {

bool has_credentials_of(const KeyBinding& one, const KeyBinding& other) {
  return std::ranges::all_of(other.headers, [&](const BoundHeader& wanted) {
    const auto own = std::ranges::find(one.headers, wanted.name, &BoundHeader::name);
    const BoundHeader has = own == one.headers.end() ? BoundHeader{} : *own;
    return wanted.value == has.value ||
           (!wanted.is_credential && (wanted.claims == 0 || wanted.claims == has.claims));
  });
}

}  // namespace

std::string encode_binding(const KeyBinding& binding) { return protobuf::encode(binding); }

bool is_bound_alike(std::string_view first, std::string_view repeat) {
  const auto was = protobuf::decode<KeyBinding>(Bytes(nullptr, first));
  const auto is = protobuf::decode<KeyBinding>(Bytes(nullptr, repeat));
  return was && is && was->request == is->request && (was->holder == 0 || was->holder == is->holder) &&
         has_credentials_of(*is, *was) && has_credentials_of(*was, *is);
}

}  // namespace keel
