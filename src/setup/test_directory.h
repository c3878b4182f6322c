#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/result.h"

namespace keel::cluster {

// For tests: a new directory, deleted with this object.
class TestDirectory {
 public:
  TestDirectory() { KEEL_ASSERT(mkdtemp(path_.data()) != nullptr); }
  TestDirectory(const TestDirectory&) = delete;
  TestDirectory& operator=(const TestDirectory&) = delete;
  ~TestDirectory() { std::filesystem::remove_all(path_); }

  std::filesystem::path operator/(std::string_view name) const { return std::filesystem::path(path_) / name; }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "keel-XXXXXX";
};

}  // namespace keel::cluster
