// What the scenarios of files share.
#pragma once

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <random>
#include <set>

#include "native.h"

inline constexpr size_t kPage = 4096;

class Scratch {
 public:
  Scratch() {
    umask(022);
    std::filesystem::create_directory(mkdtemp(top_.data()) + std::string("/work"));
    std::filesystem::current_path(top_ + "/work");
  }
  Scratch(const Scratch&) = delete;
  ~Scratch() { std::filesystem::remove_all(top_); }

  std::string here() const { return std::filesystem::current_path().string().substr(top_.size()); }

 private:
  std::string top_ = "/tmp/keel-files-XXXXXX";
};

inline int64_t digest(std::string_view bytes) {
  return static_cast<int64_t>(std::hash<std::string_view>()(bytes) / 2);
}

// File systems differ in a folder's size and links.
inline void show_status(int result, const struct stat& status) {
  SHOW(result);
  if (result != 0) return;
  SHOW(status.st_mode);
  if (S_ISDIR(status.st_mode)) return;
  SHOW(status.st_size);
  SHOW(status.st_nlink);
}

inline void show_folder(const std::string& path) {
  DIR* folder = opendir(path.c_str());
  SHOW(folder == nullptr ? -1 : 0);
  if (folder == nullptr) return;
  std::set<std::pair<std::string, int>> entries;
  while (const dirent* entry = readdir(folder)) entries.emplace(entry->d_name, entry->d_type);
  closedir(folder);
  for (const auto& [name, type] : entries) show(name.c_str(), type);
}

class RandomCalls {
 public:
  explicit RandomCalls(uint64_t seed) : random_(seed) { files_.fill(-1); }

  void on_paths() {
    const std::string first = path();
    const std::string second = path();
    const char* one = first.c_str();
    const char* other = second.c_str();
    std::printf("%s %s: ", one, other);
    struct stat status {};
    std::array<char, 64> text{};
    // Releases of Linux differ in whether a last slash, or a folder inside itself, is the first thing wrong.
    const auto renamed = [&](int result) {
      return first.ends_with('/') || second.ends_with('/') ? -result : result;
    };
    // clang-format off
    switch (below(15)) {
      case 0: return SHOW(mkdir(one, 0700 | below(0100)));
      case 1: return SHOW(rmdir(one));
      case 2: return SHOW(unlink(one));
      case 3: return SHOW(renamed(rename(one, other)));
      case 4: return SHOW(renamed(renameat2(AT_FDCWD, one, AT_FDCWD, other, RENAME_NOREPLACE)));
      case 5: return SHOW(link(one, other));
      case 6: return SHOW(first.ends_with("..") ? 0 : symlink(one, other));  // None leads out of the folder.
      case 7: return SHOW(readlink(one, text.data(), below(text.size())) < 0 ? -1 : digest(text.data()));
      case 8: return show_status(stat(one, &status), status);
      case 9: return show_status(lstat(one, &status), status);
      case 10: return SHOW(chmod(one, 0700 | below(0100)));
      case 11: return SHOW(access(one, static_cast<int>(below(8))));
      case 12: return SHOW(truncate(one, offset()));
      case 13: return SHOW(umask(below(0100)));
      default: return show_folder(first);
    }
    // clang-format on
  }

  void on_files() {
    int& file = files_.at(below(files_.size()));
    struct stat status {};
    const bool regular = fstat(file, &status) != 0 || S_ISREG(status.st_mode);
    std::string bytes(below(below(8) == 0 ? 300'000 : 6000), '\0');
    const int64_t at = offset();
    const auto show_read = [&](int64_t count) { SHOW(count < 0 ? -1 : digest(bytes.substr(0, count))); };
    // clang-format off
    switch (regular ? below(14) : below(4)) {
      case 0: case 1: case 2: return reopen(file);
      case 3: return show_status(fstat(file, &status), status);
      case 4: return show_read(read(file, bytes.data(), bytes.size()));
      case 5: return show_read(pread(file, bytes.data(), bytes.size(), at));
      case 6: return SHOW(write(file, filled(bytes), bytes.size()));
      case 7: return SHOW(pwrite(file, filled(bytes), bytes.size(), at));
      case 8: return SHOW(lseek(file, at - 2000, static_cast<int>(below(3))));
      case 9: return SHOW(ftruncate(file, at));
      case 10: return SHOW(fsync(file));
      case 11: return SHOW(flock(file, LOCK_NB | pick({LOCK_SH, LOCK_EX, LOCK_UN})));
      default: return lock(file);
    }
    // clang-format on
  }

 private:
  size_t below(size_t limit) { return random_() % limit; }
  int64_t offset() { return static_cast<int64_t>(below(below(4) == 0 ? 400'000 : 3 * kPage)); }

  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  const char* filled(std::string& bytes) {
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes.data();
  }

  std::string path() {
    std::string text = pick({"a", "b", "c", "d", "e"});
    while (below(4) == 0) text += pick({"/a", "/b", "//c", "/./a"});
    return below(8) != 0 ? text : text + pick({"/", "/.", "/.."});
  }

  void reopen(int& file) {
    close(file);
    const std::string name = path();
    int flags = pick({O_RDONLY, O_WRONLY, O_RDWR, O_RDWR});
    flags |= pick({0, O_CREAT, O_CREAT, O_CREAT | O_EXCL, O_DIRECTORY});
    flags |= pick({0, 0, 0, O_APPEND, O_TRUNC, O_NOFOLLOW});
    std::printf("%s %o: ", name.c_str(), flags);
    file = open(name.c_str(), flags, 0666);
    SHOW(std::min(file, 0));
  }

  void lock(int file) {
    struct flock range {
      pick<int16_t>({F_RDLCK, F_WRLCK, F_UNLCK}), SEEK_SET, pick({0, 3, 5, 9}), pick({0, 1, 4, -3})
    };
    const int command = pick({F_SETLK, F_OFD_SETLK, F_OFD_SETLK, F_GETLK, F_OFD_GETLK});
    if (range.l_type == F_UNLCK && command == F_OFD_GETLK) return;  // Linux 6.5 gave that a meaning.
    SHOW(fcntl(file, command, &range));
    SHOW(range.l_type == F_UNLCK);
  }

  std::mt19937_64 random_;
  std::array<int, 5> files_{};
};
