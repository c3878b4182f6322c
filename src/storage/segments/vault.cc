#include "storage/segments/vault.h"

#include <endian.h>
#include <openssl/rand.h>

#include <algorithm>
#include <list>
#include <mutex>

#include "base/bytes.h"
#include "base/hash.h"
#include "os/ciphers.h"
#include "storage/try.h"

namespace keel::storage::segments {
namespace {

std::string key_name(uint64_t id) { return fmt::format("{}{}", kKeyPrefix, id); }

constexpr size_t kCipherBlock = 16;
constexpr uint64_t kCounterSpan = kCipherBlock << 32;  // The library counts only in the lowest 32 bits.

// AES-128 in counter mode. The counter is the nonce, and then the number of the block. For one thread.
class CounterMode {
 public:
  void set_key(const Key& key) {
    IMB_AES_KEYEXP_128(manager_, key.data(), keys_.data(), unused_keys_.data());
  }

  void run(uint64_t nonce, uint64_t block, std::string_view bytes, char* out) {
    if (bytes.empty()) return;
    const std::array<uint64_t, 2> counter{nonce, htobe64(block)};
    IMB_JOB& job = *IMB_GET_NEXT_JOB(manager_.get());
    job.cipher_mode = IMB_CIPHER_CNTR;
    job.cipher_direction = IMB_DIR_ENCRYPT;
    job.chain_order = IMB_ORDER_CIPHER_HASH;
    job.hash_alg = IMB_AUTH_NULL;
    job.enc_keys = keys_.data();
    job.key_len_in_bytes = sizeof(Key);
    job.iv = reinterpret_cast<const uint8_t*>(counter.data());
    job.iv_len_in_bytes = sizeof counter;
    job.src = reinterpret_cast<const uint8_t*>(bytes.data());
    job.dst = reinterpret_cast<uint8_t*>(out);
    job.cipher_start_src_offset_in_bytes = 0;
    job.msg_len_to_cipher_in_bytes = bytes.size();
    // A job of this mode waits for no others to share its lanes.
    KEEL_ASSERT(IMB_SUBMIT_JOB(manager_.get()) == &job && job.status == IMB_STATUS_COMPLETED);
  }

 private:
  using RoundKeys = std::array<char, 15 * kCipherBlock>;

  const CipherManager manager_ = new_cipher_manager();
  alignas(kCipherBlock) RoundKeys keys_{};
  alignas(kCipherBlock) RoundKeys unused_keys_{};  // For decryption in other modes.
};

// A new cipher takes a millisecond to make. Each VM reads on a thread of its own, so with one for each thread
// every resume would wait for that.
class BorrowedCipher {
 public:
  BorrowedCipher() {
    if (const std::lock_guard lock(idle().mutex); !idle().ciphers.empty())
      own_.splice(own_.end(), idle().ciphers, idle().ciphers.begin());
    if (own_.empty()) own_.emplace_back();
  }
  BorrowedCipher(const BorrowedCipher&) = delete;
  BorrowedCipher& operator=(const BorrowedCipher&) = delete;
  ~BorrowedCipher() {
    const std::lock_guard lock(idle().mutex);
    idle().ciphers.splice(idle().ciphers.begin(), own_);
  }

  CounterMode& operator*() { return own_.front(); }

 private:
  struct Idle {
    std::mutex mutex;
    std::list<CounterMode> ciphers;
  };

  static Idle& idle() {
    static Idle& all = *new Idle;  // A thread may still be reading while the process exits.
    return all;
  }

  std::list<CounterMode> own_;
};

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
  return std::make_shared<Vault>(data_->with_sure_reads(files), nonces_, key_);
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
    const std::string_view part =
        bytes.substr(0, std::min(end - address, kCounterSpan - address % kCounterSpan));
    crypt({address, nonce}, part, out);
    address += part.size();
    out += part.size();
    bytes.remove_prefix(part.size());
  }
}

void Vault::crypt(Stretch from, std::string_view bytes, char* out) const {
  BorrowedCipher borrowed;
  CounterMode& cipher = *borrowed;
  cipher.set_key(key_);
  uint64_t block = from.address / kCipherBlock;
  if (const size_t skipped = from.address % kCipherBlock) {
    std::array<char, kCipherBlock> first{};
    const size_t size = bytes.copy(first.data() + skipped, kCipherBlock - skipped);
    cipher.run(from.nonce, block++, {first.data(), first.size()}, first.data());
    out = std::copy_n(first.data() + skipped, size, out);
    bytes.remove_prefix(size);
  }
  cipher.run(from.nonce, block, bytes, out);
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
