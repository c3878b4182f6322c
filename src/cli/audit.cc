// keel audit
#include "cli/audit_lines.h"
#include "cli/every_host.h"
#include "cli/text.h"

namespace keel::cli {
namespace {

constexpr size_t kFilesAtOnce = 32;

struct Options {
  std::string by;
  std::string vm;
  size_t last = 50;
  bool all = false;
};

struct File {
  std::string name;
  std::set<std::string> awaited;              // The hosts that have a copy, and have yet to give it.
  std::map<std::string, std::string> copies;  // By host.
  int64_t changed_ns = 0;
};

class Reader {
 public:
  Reader(EveryHost& hosts, const Options& options)
      : hosts_(hosts), options_(options), silent_(hosts.down.begin(), hosts.down.end()) {}

  Result<> read() {
    if (const Result<> listed = list_files(); !listed) return pass_on(listed);
    Progress progress;
    for (size_t next = 0; next < files_.size() && could_matter(files_[next]);) {
      progress.show(fmt::format("reading file {} of {}", next + 1, files_.size()));
      for (const size_t end = std::min(next + kFilesAtOnce, files_.size()); next < end; ++next)
        fetch(files_[next]);
      if (const Result<> fetched = hosts_.wait(); !fetched) return pass_on(fetched);
    }
    return {};
  }

  const std::multimap<int64_t, Json>& actions() const { return actions_; }
  const std::vector<std::string>& silent() const { return silent_; }
  std::set<std::string> missing_from(std::set<std::string> names) const {
    for (const File& file : files_) names.erase(file.name);
    return names;
  }
  const std::set<std::string>& unreadable_files() const { return unreadable_; }
  const std::set<std::string>& damaged_copies() const { return damaged_; }
  const Json& disputed_lines() const { return disputed_; }

 private:
  Result<> list_files() {
    std::map<std::string, File> by_name;
    for (const std::string& host : hosts_.up) {
      hosts_.ask(host, "/audit", 3s, [&, host](const Result<std::string>& body) {
        const Result<Json> listed = body.and_then(parse_json);
        if (!listed) return silent_.push_back(host);
        for (const Json& copy : listed->at("files")) {
          File& file = by_name[copy.at("name")];
          file.name = copy.at("name");
          file.awaited.insert(host);
          file.changed_ns = std::max<int64_t>(file.changed_ns, copy.at("changed_ns"));
        }
      });
    }
    return hosts_.wait().map([&] {
      for (auto& [name, file] : by_name) files_.push_back(std::move(file));
      std::ranges::sort(files_, std::greater(), &File::changed_ns);
    });
  }

  // A file's time is a keeper's, whose clock may be behind the writer's.
  bool could_matter(const File& file) const {
    constexpr Duration kSkew = 1min;
    return options_.all || actions_.size() < options_.last ||
           (!actions_.empty() && file.changed_ns + kSkew.count() >= actions_.begin()->first);
  }

  // Any copy may be damaged, and only the others can show that of a line from before 0.6.0.
  void fetch(File& file) {
    for (const std::string& host : file.awaited) {
      hosts_.ask(host, "/audit/" + url_escape(file.name), 10s, [this, &file, host](Result<std::string> copy) {
        copy ? void(file.copies.emplace(host, std::move(*copy))) : silent_.push_back(host);
        file.awaited.erase(host);
        if (file.awaited.empty()) take(file);
      });
    }
  }

  void take(File& file) {
    AuditLines compared = compare_copies(file.copies);
    if (file.copies.empty() || !compared.whole) unreadable_.insert(file.name);
    file.copies.clear();
    for (const std::string& host : compared.damaged) damaged_.insert(fmt::format("{}:{}", host, file.name));
    for (const auto& [offset, hosts, line] : compared.disputed)
      disputed_.push_back(
          {{"id", fmt::format("{}-{}", file.name, offset)}, {"hosts", hosts}, {"line", line}});
    std::map<uint64_t, Json> found;
    for (Json& in : compared.lines) {
      if (in.contains("at") && wanted(in)) {
        const uint64_t offset = in.at("at");
        in.erase("at");
        in.update({{"id", fmt::format("{}-{}", file.name, offset)}, {"status", nullptr}, {"error", nullptr}});
        found[offset] = std::move(in);
      } else if (in.contains("result_of") && found.contains(in.at("result_of"))) {
        found.at(in.at("result_of")).update({{"status", in["status"]}, {"error", in["error"]}});
      }
    }
    for (auto& [offset, action] : found) {
      const int64_t time = action.at("time_ns");
      actions_.emplace(time, std::move(action));
    }
    while (!options_.all && actions_.size() > options_.last) actions_.erase(actions_.begin());
  }

  bool wanted(const Json& action) const {
    const std::string by = action.at("by");
    return (options_.by.empty() || by == options_.by || by.ends_with(":" + options_.by)) &&
           (options_.vm.empty() || action.at("vm") == options_.vm);
  }

  EveryHost& hosts_;
  const Options& options_;
  std::vector<std::string> silent_;
  std::vector<File> files_;           // The latest first.
  std::set<std::string> unreadable_;  // In part, or altogether.
  std::set<std::string> damaged_;     // As HOST:FILE.
  Json disputed_ = Json::array();
  std::multimap<int64_t, Json> actions_;  // By time.
};

std::vector<std::string> row_of(const Json& action) {
  std::string what = word(action.at("action"));
  for (const char* subject : {"vm", "host"}) {
    if (!is_blank(action.at(subject))) what += " " + word(action.at(subject));
  }
  for (const auto& [name, value] : action.at("parameters").items()) {
    if (!is_blank(value))
      what += fmt::format(" {}={}", name, name == "sha256" ? short_digest(value) : word(value));
  }
  const std::string result = action.at("status").is_null()  ? "not recorded"
                             : action.at("error").is_null() ? "ok"
                                                            : word(action.at("error"));
  // A value may hold a line break, which must not pass for another entry.
  std::ranges::replace(what, '\n', ' ');
  return {time_text(action.at("time_ns")), word(action.at("by")), word(action.at("via")), result, what};
}

Result<> audit(Cli& cli, ApiClient& api, const Options& options) {
  const auto hosts = EveryHost::find(cli, api);
  if (!hosts) return pass_on(hosts);
  // First, since a file is named only once it exists. A lease store that is down names none.
  const Result<Json> named =
      api.call({.target = "/v1/audit", .timeout = 3s}).and_then([](const HttpResponse& answer) {
        return parse_json(answer.body);
      });
  Reader reader(**hosts, options);
  if (const Result<> read = reader.read(); !read) return pass_on(read);
  std::vector<std::vector<std::string>> rows{{"TIME", "BY", "VIA", "RESULT", "ACTION"}};
  Json actions = Json::array();
  for (const auto& [time, action] : reader.actions())
    cli.json() ? actions.push_back(action) : rows.push_back(row_of(action));
  const auto missing = reader.missing_from(named ? named->at("files") : Json::array());
  cli.print({{"actions", std::move(actions)},
             {"silent_hosts", reader.silent()},
             {"missing_files", missing},
             {"unreadable_files", reader.unreadable_files()},
             {"damaged_copies", reader.damaged_copies()},
             {"disputed_lines", reader.disputed_lines()}},
            table(rows));
  if (!missing.empty())
    fmt::print(stderr, "keel: actions are missing: no host that answers has the trail's file {}\n",
               some_of(missing));
  if (!reader.silent().empty())
    fmt::print(stderr, "keel: no answer from {}, so an action that only they recorded is missing\n",
               some_of(reader.silent()));
  if (!reader.damaged_copies().empty())
    fmt::print(stderr, "keel: damaged copies of the trail were passed over: {}\n",
               some_of(reader.damaged_copies()));
  for (const Json& version : reader.disputed_lines())
    fmt::print(stderr, "keel: the copies of a line differ, and nothing shows which is right: {}\n",
               printable(to_text(version)));
  if (!reader.unreadable_files().empty())
    fmt::print(
        stderr,
        "keel: actions may be missing or wrong: too few sound copies of the trail's file {} can be read\n",
        some_of(reader.unreadable_files()));
  if (!reader.unreadable_files().empty() || (options.all && !missing.empty())) cli.set_exit(Exit::failed);
  return {};
}

}  // namespace

void add_audit_command(Cli& cli) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *cli.api_command(cli.root(), "audit", "Print what operators have done, oldest first",
                                       [&cli, options](ApiClient& api) { return audit(cli, api, *options); });
  CLI::Option* last = command.add_option("--last", options->last, "How many actions")->capture_default_str();
  command.add_flag("--all", options->all, "Every action")->excludes(last);
  command.add_option("--by", options->by, "Only those of this certificate's holder")->type_name("NAME");
  command.add_option("--vm", options->vm, "Only those on this VM")->type_name("VM");
}

}  // namespace keel::cli
