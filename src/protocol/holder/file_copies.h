// Carries copies of files to a guest's kernel. It records nothing: the kernel knows a repeat by the disk
// (files/copying.h), so a copy that loses its machine is simply sent again.
#pragma once

#include "protocol/holder/output_commit.h"
#include "protocol/program/copy_verdict.h"

namespace keel {

class FileCopies {
 public:
  FileCopies(Journal& journal, OutputCommit& output) : journal_(journal), output_(output) {}

  // `done` gets the kernel's verdict once that is committed.
  void send(Machine& machine, uint64_t attempt, const std::vector<Bytes>& pieces, Callback<CopyVerdict> done);
  void take_verdicts(Epoch& epoch);  // Out of its replies.
  void lose_all();                   // Their machine is gone.

 private:
  struct Open {
    uint64_t attempt;
    size_t bytes;
    Callback<CopyVerdict> done;
  };

  Journal& journal_;
  OutputCommit& output_;
  std::vector<Open> open_;
};

}  // namespace keel
