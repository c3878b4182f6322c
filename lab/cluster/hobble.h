// Makes a daemon half work, for as long as this object lasts.
#pragma once

#include <thread>

#include "cluster/fault.h"
#include "cluster/process.h"

namespace keel::cluster {

class Hobble {
 public:
  // The process must outlive it.
  static Result<std::unique_ptr<Hobble>> start(const Process& process, Hindrance hindrance);

  const Hindrance hindrance;

 private:
  explicit Hobble(Hindrance chosen) : hindrance(chosen) {}

  std::jthread thread_;
};

}  // namespace keel::cluster
