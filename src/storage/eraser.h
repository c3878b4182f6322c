// Deletes files a little at a time. Freeing many blocks at once can hold the device for seconds, on a file
// system that discards them, and every commit would wait.
#pragma once

#include <deque>

#include "storage/disk.h"

namespace keel::storage {

// For the core thread. Nothing durable may still name a file given to it: recovery disposes of the remains.
class Eraser {
 public:
  explicit Eraser(Disk& disk) : disk_(disk) {}

  void erase(std::string name);

 private:
  void step();

  Disk& disk_;
  std::deque<std::string> names_;  // The first is being erased.
};

}  // namespace keel::storage
