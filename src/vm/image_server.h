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
  // Runs a read for which no guest waits.
  using Background = std::function<void(std::function<void()>)>;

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

 private:
  void serve(const ReadPages& read, const ImageSizes& sizes);
  void start_batch(const PagesWanted& wanted, const std::shared_ptr<const ReadPages>& read, uint32_t pages);

  const std::shared_ptr<PageDesk> desk_;
  const Background background_;
  std::atomic<bool> closing_ = false;
  std::atomic<Time> read_began_ = Time::max();
  std::thread thread_;
};

}  // namespace keel::vm
