// What `keel apply` reads from a VM as the API shows it, and asks of one.
#pragma once

#include "client/client.h"
#include "protocol/wire/status.h"

namespace keel::cli {

bool has_exited_badly(const Json& vm);
bool counts_as_job(const Json& program);  // By declaration, or by default.
bool is_job(const Json& vm);
bool is_unfinished_job(const Json& vm);
// To any other VM, `--kill` would only give leave to end its program in the middle of a transfer.
bool may_need_kill(const Json& vm);
// Its program has no port and is not declared a worker, and has ended with code 0.
bool is_finished_job(const Json& vm);
// It is a job only by default, and was left down after a restart had ended it.
bool may_be_unfinished(const Json& vm);
// A restart waits for a program that it must not end. Another restart may take its place.
bool restart_waits(const Json& vm);
// Once it is started, or its program has ended, it will load one that the API does not show.
bool has_pending_restart(const Json& vm);
// Its program has yet to come up. If it fails to, the release before takes its place.
bool may_yet_go_back(const Json& vm);
// No operator has stopped it. Its state does not show that once its program has ended.
bool is_to_run(const Json& vm);
// Its new program waits until an operator has acknowledged the swaps that the old one was owed.
bool is_held(const Json& vm);
bool is_up(const Json& vm);
// Its program is known, and no takeover or restart is under way.
bool is_settled(const Json& vm);
uint64_t release_of(const Json& vm);                // 0 if the cluster does not keep it.
uint64_t fence_of(const Json& vm);                  // The lowest revision of a rollout that may restart it.
std::optional<Duration> own_grace(const Json& vm);  // That its release has declared.
// For ending its program. A file may lengthen that program's own, but what it shortens is the next one's.
std::optional<Duration> grace_for(const Json& vm, std::optional<Duration> in_file);
LatestReplies latest_replies(const Json& vm);

// The VM, once any restart has ended or waits. Errc::unavailable if it is still not settled then.
Result<Json> settled_vm(ApiClient& api, const std::string& name, const std::string& query = "");
Result<> change_labels(ApiClient& api, const std::string& name, const Json& changes);

}  // namespace keel::cli
