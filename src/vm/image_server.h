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
  // With `trial`, the memory image is what those changes make of zeros: no replica holds that program yet.
  static Result<std::shared_ptr<ImageServer>> start(std::shared_ptr<PageDesk> desk, ReadPages read,
                                                    ImageSizes sizes, std::optional<Bytes> trial);

  ImageServer(std::shared_ptr<PageDesk> desk, ReadPages read, ImageSizes sizes, std::optional<Bytes> trial);
  ImageServer(const ImageServer&) = delete;
  ImageServer& operator=(const ImageServer&) = delete;
  ~ImageServer();  // For when the runner is gone. It waits for a read that is under way.

  Duration read_wait() const;  // The age of the read that is under way, if any.

 private:
  void serve(const ReadPages& read, const ImageSizes& sizes);

  const std::shared_ptr<PageDesk> desk_;
  std::atomic<bool> closing_ = false;
  std::atomic<Time> read_began_ = Time::max();
  std::thread thread_;
};

}  // namespace keel::vm
