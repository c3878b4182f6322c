#pragma once

#include "base/bytes.h"
#include "protocol/network/batch.h"

namespace keel::network {

// Makes a batch from records of others. It copies nothing if they are most of one batch, and in one piece.
class Selection {
 public:
  // `record` came from `take_record` on `batch`.
  void add(const Bytes& batch, std::string_view record) {
    const std::string_view whole(record.data() - kRecordHead, kRecordHead + record.size());
    if (source_.data() == batch.data() && run_.data() + run_.size() == whole.data()) {
      run_ = {run_.data(), run_.size() + whole.size()};
      return;
    }
    copied_ += std::exchange(run_, whole);
    if (source_.data() != batch.data()) source_ = batch;
  }

  void add_copy(std::string_view record) {
    copied_ += std::exchange(run_, {});
    add_record(copied_, record);
  }

  bool empty() const { return copied_.empty() && run_.empty(); }

  Bytes take() && {
    // A small piece would keep a large batch in memory, beyond what any limit counts.
    if (copied_.empty() && !run_.empty() && run_.size() >= source_.size() / 2)
      return source_.slice(run_.data() - source_.data(), run_.size());
    return Bytes(std::move(copied_ += run_));
  }

 private:
  std::string copied_;
  Bytes source_;
  std::string_view run_;  // Of `source_`. It follows `copied_`.
};

}  // namespace keel::network
