#include "kernel/sockets/passed_files.h"

#include "kernel/calls.h"

namespace keel::kernel {
namespace {

constexpr size_t kMostPassed = 253;  // As in Linux.

// As cmsghdr, without its array of no length.
struct Header {
  size_t size;
  int level;
  int type;
};

}  // namespace

PassedFiles files_to_pass(const Socket& socket, const msghdr& message) {
  PassedFiles files;
  for (size_t at = 0; at + sizeof(Header) <= message.msg_controllen;) {
    const User<Header> place{as_word(message.msg_control) + at};
    const Header header = place.read();
    if (header.size < sizeof header || header.size > message.msg_controllen - at) throw Failure{EINVAL};
    if (socket.local.family != AF_UNIX || header.level != SOL_SOCKET || header.type != SCM_RIGHTS)
      throw Failure{
          static_cast<int>(-refuse("sendmsg with control messages other than SCM_RIGHTS", EOPNOTSUPP))};
    const size_t count = (header.size - sizeof header) / sizeof(int);
    if (files.size() + count > kMostPassed) throw Failure{EINVAL};
    for (size_t i = 0; i < count; ++i) {
      if (!files.emplace_back(find_file(User<int>{place[1].address}[i].read()))) throw Failure{EBADF};
    }
    at += CMSG_ALIGN(header.size);
  }
  return files;
}

void take_passed_files(const PassedFiles& files, msghdr& message, int flags) {
  const User<Header> place{as_word(message.msg_control)};
  size_t size = sizeof(Header);
  for (const FilePointer& file : files) {
    if (size + sizeof(int) > message.msg_controllen || !has_free_descriptor()) {
      message.msg_flags |= MSG_CTRUNC;
      break;
    }
    writable(place.address, size + sizeof(int));
    const int64_t descriptor = add_descriptor(file, (flags & MSG_CMSG_CLOEXEC) != 0 ? O_CLOEXEC : 0);
    User<int>{place.address + size}.write(static_cast<int>(descriptor));
    size += sizeof(int);
    place.write({size, SOL_SOCKET, SCM_RIGHTS});
  }
  message.msg_controllen = size == sizeof(Header) ? 0 : std::min(CMSG_ALIGN(size), message.msg_controllen);
}

}  // namespace keel::kernel
