#pragma once

#include "etcd/etcd_options.h"
#include "net/test_support.h"

namespace keel::test {

// A real etcd cluster on loopback, with a leader, that ends with this object or this process.
class Etcd {
 public:
  Etcd(const Authority& authority, size_t members);
  ~Etcd();

  const EtcdOptions& options() const { return options_; }
  size_t leader() const;  // Waits for there to be one.
  void signal(size_t member, int signal) const;
  void kill(size_t member);
  void start(size_t member);

 private:
  const Tls tls_;
  const std::filesystem::path log_;
  EtcdOptions options_;
  std::vector<std::vector<std::string>> commands_;
  std::vector<pid_t> processes_;
};

}  // namespace keel::test
