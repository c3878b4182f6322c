#include "net/certificate_sharing.h"

#ifdef __SANITIZE_THREAD__
#include <dlfcn.h>

#include <cstdint>
#include <mutex>

namespace keel {
namespace {

// One lock for all would order threads that share nothing, and so hide their races.
std::mutex& lock_of(const x509_st* certificate) {
  constexpr size_t kLocks = 1021;
  static std::mutex locks[kLocks];
  return locks[reinterpret_cast<uintptr_t>(certificate) % kLocks];
}

}  // namespace

void note_certificate_read(const x509_st* certificate) { const std::lock_guard lock(lock_of(certificate)); }

}  // namespace keel

// libssl calls this in place of libcrypto's.
extern "C" void X509_free(x509_st* certificate) {
  static const auto original = reinterpret_cast<void (*)(x509_st*)>(dlsym(RTLD_NEXT, "X509_free"));
  if (certificate == nullptr) return;
  const std::lock_guard lock(keel::lock_of(certificate));
  original(certificate);
}
#endif
