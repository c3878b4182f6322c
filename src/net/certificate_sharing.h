// Sessions share a certificate, which the thread that drops the last reference frees. OpenSSL counts those
// with atomics that ThreadSanitizer cannot see, so a build for it orders the same steps by a lock.
#pragma once

struct x509_st;

namespace keel {

// This thread has read the certificate, and still holds a reference.
#ifdef __SANITIZE_THREAD__
void note_certificate_read(const x509_st* certificate);
#else
inline void note_certificate_read(const x509_st*) {}
#endif

}  // namespace keel
