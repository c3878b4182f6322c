#pragma once

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "setup/files.h"

namespace keel::cluster {

// Deletes in the background: on a busy disk a host's data takes seconds, which would hold up the next fault.
// Thread-safe.
class Trash {
 public:
  explicit Trash(std::filesystem::path folder) : folder_(std::move(folder)) { remove_all(folder_); }
  ~Trash() { deleter_.join(); }

  // It is gone from its place on return. A missing one is no error.
  Result<> throw_away(const std::filesystem::path& path) {
    if (!exists(path)) return {};
    KEEL_TRY(make_directory(folder_));
    std::filesystem::path moved = folder_ / std::to_string(++count_);
    KEEL_TRY(move_file(path, moved));
    post(deleter_, [moved] {
      std::error_code ignored;
      remove_all(moved, ignored);
    });
    return {};
  }

 private:
  std::filesystem::path folder_;
  std::atomic<uint64_t> count_ = 0;
  boost::asio::thread_pool deleter_{1};
};

}  // namespace keel::cluster
