// The part of an export that the store has given and the client has not yet read.
#pragma once

#include <deque>
#include <filesystem>
#include <mutex>

#include "net/executor.h"
#include "net/http.h"
#include "os/descriptor.h"
#include "protocol/flow/copy_budget.h"
#include "storage/disk_store.h"
#include "storage/segments/vault.h"

namespace keel::host {

// It asks for only a little ahead of the client. Pages that the VM overwrites come early: they wait in
// memory, and beyond that in a file with no name, if the disk has plenty of room. The file's blocks outlive
// the VM, so its key is only in memory. For any thread that may wait for a disk.
class Spool : public std::enable_shared_from_this<Spool> {
 public:
  // Called once, when the spool is first full or the export has ended. Dropping `pages` ends the export.
  using Answer = std::function<void(const Result<Position>& at, HttpBodySource pages)>;

  // `files` reads the file, and closes it, which can take seconds. A host's exports share `budget`, on that
  // thread. It paces the client, so pages that the VM overwrites can still come early.
  Spool(std::filesystem::path folder, Executor files, std::shared_ptr<flow::CopyBudget> budget);
  Spool(const Spool&) = delete;
  ~Spool();

  storage::ExportSink sink(Answer answer);
  void end(const Result<Position>& result);

 private:
  struct Filed {
    uint64_t in_keystream = 0;
    size_t size = 0;
  };

  Result<storage::ExportSink::Room> room();
  Result<> append(Space space, uint32_t page, std::string_view bytes);
  void answer(const Result<Position>& at);
  void ask(Callback<std::string> done);
  bool disk_has_room() const;
  Result<> write_to_file(std::string piece);
  Result<std::string> take();
  void serve();

  const std::filesystem::path folder_;
  const Executor files_;
  const std::shared_ptr<flow::CopyBudget> budget_;
  const storage::segments::Vault cipher_;
  Position at_;  // Set before any other thread uses the spool.

  std::mutex mutex_;
  Answer answer_;                     // Empty once it was called.
  std::weak_ptr<const void> client_;  // From then on.
  Callback<std::string> waiting_;
  std::optional<Result<Position>> ended_;
  // Each piece has whole patches, so they may go in any order.
  std::string filling_;
  std::deque<std::string> pieces_;
  std::vector<Filed> filed_;     // Those in the file, which is used as a stack.
  uint64_t keystream_used_ = 0;  // It only grows, though places in the file are used again.
  off_t file_size_ = 0;
  Descriptor descriptor_;
};

}  // namespace keel::host
