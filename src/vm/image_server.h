// Answers one runner's requests for pages. The runner holds no file of the store, so it can read only what
// this gives it.
#pragma once

#include <thread>

#include "vm/machines.h"
#include "vm/page_desk.h"

namespace keel::vm {

// One image, as these changes make it of zeros.
ReadPages pages_made_by(const Bytes& changes);
ReadPages with_snapshot(ReadPages read, std::shared_ptr<const DiskSnapshot> snapshot);

class ImageServer {
 public:
  // Runs a read that the runner does not wait for, though if it is urgent the guest soon will.
  using Background = std::function<void(std::function<void()>, bool urgent)>;

  // With `trial`, the memory image is what those changes make of zeros: no replica holds that program yet.
  static Result<std::shared_ptr<ImageServer>> start(std::shared_ptr<PageDesk> desk, ReadPages read,
                                                    ImageSizes sizes, std::optional<Bytes> trial,
                                                    Background background);

  ImageServer(std::shared_ptr<PageDesk> desk, ReadPages read, ImageSizes sizes, std::optional<Bytes> trial,
              Background background);
  ImageServer(const ImageServer&) = delete;
  ImageServer& operator=(const ImageServer&) = delete;
  ~ImageServer();  // For when the runner is gone. It waits for a read that is under way.

  Duration read_wait() const;  // The age of the read that is under way, if any.
  // Passes changes to the memory image on to a runner that preloads it.
  std::shared_ptr<const MemoryWatcher> make_watcher(uint32_t memory_pages) const;

 private:
  void serve(const ReadPages& read, const ImageSizes& sizes);
  void start_batches(const std::shared_ptr<const ReadPages>& read, uint32_t pages);

  const std::shared_ptr<PageDesk> desk_;
  const Background background_;
  std::atomic<bool> closing_ = false;
  std::atomic<Time> read_began_ = Time::max();
  std::thread thread_;
};

}  // namespace keel::vm
