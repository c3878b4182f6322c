#include <gtest/gtest.h>
#include <openssl/pem.h>

#include <atomic>
#include <thread>

#include "net/certificates.h"
#include "net/openssl.h"

namespace keel {
namespace {

// For ThreadSanitizer, which must not take the last free for a race with the other thread's reading.
TEST(SharedCertificate, OneThreadReadsItAndAnotherFreesIt) {
  const Identity host{"h1", Role::host};
  const std::string pem = issue_certificate(make_authority("test").value(), host).value().certificate;
  const Bio text(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  X509* const shared = PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr);
  X509_up_ref(shared);
  std::atomic<bool> dropped = false;
  const std::jthread reader([&] {
    EXPECT_EQ(read_identity(shared).value(), host);
    X509_free(shared);
    dropped.store(true, std::memory_order_relaxed);
  });
  while (!dropped.load(std::memory_order_relaxed)) std::this_thread::yield();
  X509_free(shared);
}

}  // namespace
}  // namespace keel
