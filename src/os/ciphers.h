// Intel's IPsec library, whose AES uses the widest instructions that the processor has. Link IPSec_MB.
#pragma once

#include <intel-ipsec-mb.h>

#include <memory>

#include "base/result.h"

namespace keel {

using CipherManager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;

// It takes 200 KB and about a millisecond. Its jobs are for one thread, and its direct calls for any.
inline CipherManager new_cipher_manager() {
  CipherManager manager(alloc_mb_mgr(0), free_mb_mgr);
  KEEL_ASSERT(manager);
  init_mb_mgr_auto(manager.get(), nullptr);
  KEEL_ASSERT(manager->imb_errno == 0);
  return manager;
}

}  // namespace keel
