// The VM's file system. Only a VM whose program the kernel loads from its disk has one: any other VM's disk
// is the program's own, and is never looked at.
#pragma once

#include "files/volume.h"
#include "kernel/calls.h"

namespace keel::kernel {

void mount_root();
files::Volume& volume();

// Runs the steps as one transaction. No checkpoint holds a part of one, so the disk alone, which is all that
// a restart keeps, is always a sound file system. Throws Failure.
void change(const std::function<void()>& steps);

// Keeps an inode, although it may lose its names.
class Held {
 public:
  explicit Held(files::Inode inode);
  Held(const Held& other) : Held(other.inode_) {}
  Held& operator=(const Held&) = delete;
  ~Held();

  void become(files::Inode inode);                  // It needs no memory.
  operator files::Inode() const { return inode_; }  // NOLINT(google-explicit-constructor)

 private:
  files::Inode inode_;
};

// For after a transaction that has removed a name. It never fails: if memory is short, the next change goes
// on.
void free_orphans();

// Like Calls, for handlers that take effect when the file system is mounted.
struct FileCalls {
  FileCalls(std::initializer_list<std::pair<size_t, Handler>> handlers);
};

}  // namespace keel::kernel
