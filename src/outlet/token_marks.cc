#include "outlet/token_marks.h"

#include <cstring>

#include "client/sha256.h"

namespace keel {
namespace {

constexpr size_t kShortest = 8;  // As for other credentials.

uint32_t sum_of(std::string_view text) {
  uint32_t sum = 0;
  for (const unsigned char byte : text) sum += byte;
  return sum;
}

uint64_t digest_of_token(std::string_view token) {
  uint64_t digest = 0;
  std::memcpy(&digest, sha256_bytes({token}).data(), sizeof digest);
  return digest;
}

}  // namespace

TokenMark mark_of(std::string_view token) {
  return {static_cast<uint32_t>(token.size()), sum_of(token), digest_of_token(token)};
}

// The sum slides along the text, and spares nearly every place its digest.
void hide_marked(std::string& text, const std::vector<TokenMark>& marks) {
  if (marks.empty()) return;
  const std::string original = text;
  const std::string_view bytes = original;
  for (const auto& [size, sum, digest] : marks) {
    if (size < kShortest || size > bytes.size()) continue;
    uint32_t here = sum_of(bytes.substr(0, size - 1));
    for (size_t at = 0; at + size <= bytes.size(); here -= static_cast<unsigned char>(bytes[at++])) {
      here += static_cast<unsigned char>(bytes[at + size - 1]);
      if (here == sum && digest_of_token(bytes.substr(at, size)) == digest) text.replace(at, size, size, '*');
    }
  }
}

}  // namespace keel
