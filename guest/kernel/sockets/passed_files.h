// The control messages of sendmsg and recvmsg. The only kind is SCM_RIGHTS, which passes open files.
#pragma once

#include "kernel/sockets/socket.h"

namespace keel::kernel {

PassedFiles files_to_pass(const Socket& socket, const msghdr& message);  // Throws Failure.
// Gives descriptors to those that the message has room for. `flags` are recvmsg's.
void take_passed_files(const PassedFiles& files, msghdr& message, int flags);

// Points a socket at a call's files, for as long as it exists.
class Lent {
 public:
  Lent(PassedFiles*& place, PassedFiles& files) : place_(place) { place = &files; }
  Lent(const Lent&) = delete;
  ~Lent() { place_ = nullptr; }

 private:
  PassedFiles*& place_;
};

}  // namespace keel::kernel
