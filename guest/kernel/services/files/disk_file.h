// An open file or folder of the VM's file system.
#pragma once

#include "kernel/file.h"
#include "kernel/services/files/mount.h"

namespace keel::kernel {

class DiskFile final : public File {
 public:
  DiskFile(files::Inode inode, int flags) : File(flags), inode(inode) {}
  ~DiskFile() override;

  int64_t read(std::span<char> out) override;
  int64_t write(std::string_view bytes) override;
  int64_t read_at(std::span<char> out, uint64_t offset) override;
  int64_t write_at(std::string_view bytes, uint64_t offset) override;
  int64_t seek(int64_t offset, int whence) override;
  struct stat status() const override;
  int64_t ioctl(uint32_t request, uint64_t argument) override;
  int64_t fcntl(int command, uint64_t argument) override;
  void descriptor_closed() override;

  const Held inode;
  int64_t position = 0;
};

void resize_file(files::Inode file, uint64_t size);

}  // namespace keel::kernel
