#include "storage/segments/vault.h"

#include <endian.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/hash.h"
#include "storage/sure_reads.h"
#include "storage/try.h"

namespace keel::storage::segments {
namespace {

std::string key_name(uint64_t id) { return fmt::format("{}{}", kKeyPrefix, id); }

const unsigned char* as_bytes(const void* bytes) { return static_cast<const unsigned char*>(bytes); }

// Format 2 has only the key. What is missing reads as 0, which is right for its ids.
struct KeyFile {
  Key key{};
  uint64_t checksum = 0;  // XORed with the id.
};

Result<> write_key_file(FileSystem& files, uint64_t id, std::string_view bytes) {
  const auto file = files.open(key_name(id), Access::write);
  KEEL_TRY(file);
  KEEL_TRY((*file)->write(0, bytes));
  return (*file)->sync();
}

}  // namespace

Key random_key() {
  Key key;
  KEEL_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(key.data()), key.size()) == 1);
  return key;
}

uint64_t checksum_of(const Key& key) { return hash64({key.data(), key.size()}); }

Result<> save_key(FileSystem& files, uint64_t id, const Key& key) {
  const KeyFile stored{key, checksum_of(key) ^ id};
  const size_t size = id == checksum_of(key) ? sizeof key : sizeof stored;
  KEEL_TRY(write_key_file(files, id, {reinterpret_cast<const char*>(&stored), size}));
  return files.sync();
}

Result<> destroy_key(FileSystem& files, uint64_t id) {
  // A full disk may refuse to overwrite it, which must not keep a VM from being deleted.
  auto wiped = write_key_file(files, id, std::string(kBlockSize, '\0'));
  if (!wiped && wiped.error().code != Errc::busy) return wiped;
  KEEL_TRY(files.remove(key_name(id)));
  return files.sync();
}

Result<std::optional<Key>> load_key(FileSystem& files, uint64_t id) {
  const auto file = files.open(key_name(id), Access::read);
  if (!file && file.error().code == Errc::not_found) return std::nullopt;
  KEEL_TRY(file);
  KeyFile stored;
  KEEL_TRY((*file)->read_what_is_left(0, {reinterpret_cast<char*>(&stored), sizeof stored}));
  return (checksum_of(stored.key) ^ id) == stored.checksum ? std::optional(stored.key) : std::nullopt;
}

std::shared_ptr<const Vault> Vault::with_sure_reads(FileSystem& files) const {
  return std::make_shared<Vault>(storage::with_sure_reads(data_, files), nonces_, key_);
}

Result<> Vault::mend_key(FileSystem& files, uint64_t id) const {
  if (const auto file = files.open(key_name(id), Access::read)) (*file)->drop_cache();
  const auto stored = load_key(files, id);
  KEEL_TRY(stored);
  if (*stored == key_) return {};
  const KeyFile right{key_, checksum_of(key_) ^ id};
  std::string block(reinterpret_cast<const char*>(&right), sizeof right);
  block.resize(kBlockSize);  // Only a whole write mends an unreadable block.
  return write_key_file(files, id, block).and_then([&] { return files.sync(); });
}

// One read may cover the end of a segment and the start of the next.
void Vault::crypt(uint64_t address, std::string_view bytes, char* out) const {
  while (!bytes.empty()) {
    const auto [nonce, end] = nonces_->at(address);
    const std::string_view part = bytes.substr(0, end - address);
    crypt({address, nonce}, part, out);
    address += part.size();
    out += part.size();
    bytes.remove_prefix(part.size());
  }
}

// AES-128 in counter mode. The counter is the nonce, and then the place in the file.
void Vault::crypt(Stretch from, std::string_view bytes, char* out) const {
  constexpr size_t kCipherBlock = 16;
  thread_local const auto context = [] {
    std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> made(EVP_CIPHER_CTX_new(),
                                                                         EVP_CIPHER_CTX_free);
    KEEL_ASSERT(EVP_EncryptInit_ex2(made.get(), EVP_aes_128_ctr(), nullptr, nullptr, nullptr) == 1);
    return made;
  }();
  const auto run = [](const void* from, size_t size, void* to) {
    int done = 0;
    KEEL_ASSERT(EVP_EncryptUpdate(context.get(), static_cast<unsigned char*>(to), &done, as_bytes(from),
                                  static_cast<int>(size)) == 1);
  };
  const std::array<uint64_t, 2> counter{from.nonce, htobe64(from.address / kCipherBlock)};
  KEEL_ASSERT(EVP_EncryptInit_ex2(context.get(), nullptr, as_bytes(key_.data()), as_bytes(counter.data()),
                                  nullptr) == 1);
  std::array<char, kCipherBlock> skipped{};
  run(skipped.data(), from.address % kCipherBlock, skipped.data());
  run(bytes.data(), bytes.size(), out);
}

void Vault::prefetch(std::span<const Extent> extents) const {
  // Disks limit requests sooner than bytes, and a sweep puts neighbouring pages side by side.
  constexpr uint64_t kWindow = 32 * KiB;
  for (auto next = extents.begin(); next != extents.end();) {
    const uint64_t first = next->address / kWindow;
    uint64_t end = first;
    for (; next != extents.end() && next->address / kWindow <= end; ++next) {
      end = std::max(end, (next->address + next->size) / kWindow + 1);
    }
    data_->prefetch(first * kWindow, (end - first) * kWindow);
  }
}

Result<std::string> Vault::read(std::span<const Extent> extents, bool* unreadable) const {
  std::string bytes;
  for (const Extent& extent : extents) {
    bytes.resize(bytes.size() + extent.size);
    char* const start = bytes.data() + bytes.size() - extent.size;
    const auto whole = data_->read_what_is_left(extent.address, {start, extent.size});
    KEEL_TRY(whole);
    if (unreadable != nullptr && !*whole) *unreadable = true;
    crypt(extent.address, {start, extent.size}, start);
  }
  return bytes;
}

}  // namespace keel::storage::segments
