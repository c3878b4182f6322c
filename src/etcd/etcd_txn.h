// The parts of an etcd transaction.
#pragma once

#include <optional>

#include "etcd/etcdserver/etcdserverpb/rpc.pb.h"

namespace keel {

namespace etcd = etcdserverpb;

inline etcd::Compare& add_condition(etcd::TxnRequest& txn, const std::string& key,
                                    etcd::Compare::CompareTarget target) {
  etcd::Compare& compare = *txn.add_compare();
  compare.set_key(key);
  compare.set_target(target);
  return compare;
}

// A missing key has revision 0.
inline void require_revision(etcd::TxnRequest& txn, const std::string& key, int64_t revision) {
  add_condition(txn, key, etcd::Compare::MOD).set_mod_revision(revision);
}

// Nothing: the key must be missing, which no comparison of values can say.
inline void require_value(etcd::TxnRequest& txn, const std::string& key,
                          const std::optional<std::string>& value) {
  if (!value) return require_revision(txn, key, 0);
  add_condition(txn, key, etcd::Compare::VALUE).set_value(*value);
}

// With an `end`, these take every key from `key` up to it.
inline etcd::RangeRequest& set_get(etcd::RequestOp* operation, const std::string& key,
                                   const std::string& end = "") {
  operation->mutable_request_range()->set_key(key);
  operation->mutable_request_range()->set_range_end(end);
  return *operation->mutable_request_range();
}

inline void set_delete(etcd::RequestOp* operation, const std::string& key, const std::string& end = "") {
  operation->mutable_request_delete_range()->set_key(key);
  operation->mutable_request_delete_range()->set_range_end(end);
}

inline void set_put(etcd::RequestOp* operation, const std::string& key, const std::string& value) {
  operation->mutable_request_put()->set_key(key);
  operation->mutable_request_put()->set_value(value);
}

// The first key after all that begin with `prefix`. To etcd, one zero byte means no end.
inline std::string prefix_end(std::string prefix) {
  prefix.erase(prefix.find_last_not_of('\xff') + 1);
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

// What the get at this place of a transaction's response found.
inline const etcd::RangeResponse& found_at(const etcd::TxnResponse& response, size_t index) {
  return response.responses(static_cast<int>(index)).response_range();
}

}  // namespace keel
