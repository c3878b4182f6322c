// A blocking client of the HTTP API (docs/guide/http-api.md), for commands and tools.
#pragma once

#include <memory>

#include "client/json.h"
#include "config/profile.h"
#include "net/http_client.h"

namespace keel {

// Each stays as it is unless it is given, except that a restart keeps no run's name.
struct Declarations {
  std::optional<std::string> kind;  // "job" or "worker", or empty for neither.
  std::optional<std::string> run;
  std::optional<bool> reconciles;
  std::optional<std::optional<Duration>> grace;  // The release's own, or that it has none.
  std::optional<std::string> safe_to_end;        // "between-requests" or "on-exit", or empty for neither.
};

// Rules are as the options --listen and --connect take them. Each stays as it is unless it is given.
struct NetworkSpec {
  std::optional<std::vector<std::string>> listen;
  std::optional<std::vector<std::string>> connect;
  std::optional<std::string> address;  // "auto", or one of the cluster's prefix.

  bool empty() const { return !listen && !connect && !address; }
  std::string parameters() const;  // Each begins with "&".
};

struct VmSpec {
  std::string name;
  std::string program;  // The executable's bytes.
  uint64_t memory_mib = 0;
  uint64_t disk_mib = 0;
  std::vector<std::string> arguments;  // After the program's name.
  std::vector<std::string> hosts;      // Three, the primary first; or none, to let the cluster choose.
  std::string program_name;            // To be shown.
  std::optional<Duration> up_after;    // In place of the cluster's default.
  Json environment = Json::object();   // Variables to set, or with null to remove.
  bool has_root = false;               // `program` is then a tar archive, and `program_name` a path.
  std::optional<uint16_t> http_port;   // 0 for none.
  std::optional<std::string> outlets;  // With commas between.
  std::optional<std::string> restart;  // The policy.
  Json secrets = Json::object();       // Like `environment`.
  Json labels = Json::object();
  std::optional<std::string> health;          // A path, or empty for none.
  std::optional<std::string> differences_of;  // A root's id, if `program` is its parcel (files/parcel.h).
  std::optional<Duration> start_within;       // For a program with a port to listen there.
  uint32_t concurrency = 0;                   // 0 for the default. A restart ignores it.
  Declarations declarations;
  std::string prefer_site;    // Empty for none. A restart ignores it.
  uint64_t key_room_mib = 0;  // A restart ignores it.
  NetworkSpec network;        // Likewise.
};

struct RestartOptions {
  bool keep_arguments = false;
  std::optional<Duration> finish_within;
  bool spare_requests = false;  // Errc::busy, in place of abandoning any that are open after that.
  Duration timeout{};
  std::optional<Duration> grace;  // From SIGTERM until the old program is killed.
  bool once = false;              // A job starts only under a name that it is given.
  bool probe = false;             // Going back only rehearses that release, and sends it a request.
  bool kill = false;  // It may end an unfinished job, or a stopped program that cannot end by itself.
  std::optional<uint64_t> rollout;  // Its record's revision. A VM that has seen a later one refuses.
  NetworkSpec rules;                // Those that change with the program. It takes no address.
  // For going back: the paths at which the guest's data stays, and those at which it gives way.
  std::vector<std::string> keep;
  std::vector<std::string> overwrite;
};

struct Addressee {
  std::string vm_id;   // For kVmIdHeader.
  uint64_t floor = 0;  // This and the next are the client's.
  uint64_t last_number = 0;
  bool name_reused = false;  // An earlier VM may have had the name.

  // The time in nanoseconds, as the Python client has it, so that the two can share a name; or more, if the
  // name's numbers are ahead of this clock. Nothing if they have run out.
  std::optional<uint64_t> next_number() const;
};

struct Reply {
  std::string body;
  HostId primary;
};

// For one thread at a time; make one for each thread. A status other than 2xx comes back as its Error.
class ApiClient {
 public:
  static Result<ApiClient> open(const Profile& profile);
  ApiClient(const Profile& profile, Tls tls);  // The profile must list a host.
  ApiClient(ApiClient&&) noexcept;
  ~ApiClient();

  // Asks any host. It stays with one while that answers, and leaves a dead or frozen one within a second, to
  // repeat the call on another. Once a change may have reached some host, any failure is Errc::unknown.
  Result<HttpResponse> call(const HttpCall& call);
  // The same for a call that would run again: it goes to one host, once.
  Result<HttpResponse> call_once(const HttpCall& call);
  // Whether an attempt at the last of those calls went unanswered, and may have taken effect too.
  bool was_in_doubt() const;
  // Asks this host alone: whether or not the profile lists it. `route` is what follows
  // /v1/hosts/HOST, such as "/report", and `call.target` is ignored.
  Result<HttpResponse> call_host(const HostId& host, std::string_view route, HttpCall call = {});

  // Later changes carry it in kRolloutHeader, unless it is empty.
  void act_for_rollout(std::string driver);

  // Leaves the host that has been answering, as when it lacks the lease store.
  void change_host();
  // The next calls go to a host of the newest release, if the profile lists one that is up.
  void prefer_newest_hosts();

  Result<Json> get(std::string target);
  // A host that is cut from the VM's primary does not know its state, so another is asked then.
  Result<Json> get_vm(std::string_view vm, const std::string& query = {});
  Result<Json> json(std::string method, std::string target);
  Result<Json> get_from(const HostId& host, std::string_view route);

  // Returns the VM once its record exists; it runs a moment later.
  Result<Json> create_vm(const VmSpec& spec);
  // Returns once the new program is up, or has failed. The sizes, hosts and labels of `spec` are ignored.
  Result<Json> restart_vm(const VmSpec& spec, const RestartOptions& options);
  // The same for a release that the VM keeps. Nothing is done if it runs that already.
  Result<Json> restart_back(std::string_view vm, uint64_t release, const RestartOptions& options);
  Result<Json> declare_vm(std::string_view vm, const Declarations& declarations);  // With no restart.
  Result<Json> grow_vm(std::string_view vm, std::optional<uint64_t> memory_mib,
                       std::optional<uint64_t> disk_mib);
  // For a sender that is about to number a request to this VM.
  Result<Addressee> identify(std::string_view vm, std::string_view client, Duration timeout);
  Result<Json> set_concurrency(std::string_view vm, uint32_t concurrency);
  Result<Json> prefer_site(std::string_view vm, std::string_view site);  // Empty for none.
  Result<Json> set_network(std::string_view vm, const NetworkSpec& network);
  // A host gives up by itself after 15 s, unless the VM is restarting.
  Result<Reply> submit(std::string_view vm, std::string_view client, uint64_t number, std::string body,
                       Duration timeout = 300s, const HttpFields& parameters = {},
                       const HttpFields& headers = {});

  const Tls& tls() const { return tls_; }

 private:
  class Session;

  Tls tls_;
  std::unique_ptr<Session> session_;
};

// The VM has committed this as the result of the restart's `request`, whichever attempt brought it.
bool is_failed_restart(const Error& error);
Result<Json> body_json(const HttpResponse& response);
std::string vm_target(std::string_view vm);
std::string inbox_target(std::string_view vm, std::string_view client, uint64_t number);
// Guest arguments as the value of the `argv` parameter: each is followed by a zero byte, and all is escaped.
std::string argv_parameter(const std::vector<std::string>& arguments);
// The reverse, once the escapes are undone.
Result<std::vector<std::string>> split_arguments(std::string_view argv);

// On a change: it is made only while a rollout's record has this driver, and the VM.
inline constexpr const char* kRolloutHeader = "keel-rollout";
// On each reply from an inbox: the host that runs the VM, and its API address.
inline constexpr const char* kPrimaryHeader = "keel-primary";
inline constexpr const char* kPrimaryAddressHeader = "keel-primary-address";
inline constexpr const char* kCursorHeader = "keel-cursor";
// On a request to an inbox: tells it from another that has drawn the same number.
inline constexpr const char* kTagHeader = "keel-tag";
// On a question for a VM's id: the client whose numbers the answer should give too.
inline constexpr const char* kClientHeader = "keel-client";
// On that, and on a request: the numbers whose replies the sender still awaits.
inline constexpr const char* kAwaitsHeader = "keel-awaits";
// On an export. The last is also on a request to an inbox that is meant for that VM alone.
inline constexpr const char* kCheckpointHeader = "keel-checkpoint";
inline constexpr const char* kGenerationHeader = "keel-generation";
inline constexpr const char* kVmIdHeader = "keel-vm-id";
// On a drain's later calls. An older host ignores it, where it would refuse a parameter.
inline constexpr const char* kFollowsHeader = "keel-follows";

}  // namespace keel
