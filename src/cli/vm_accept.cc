// keel vm accept
#include "cli/vm_accept.h"

#include <fstream>

#include "cli/text.h"
#include "config/files.h"
#include "host/api/import_json.h"

namespace keel::cli {
namespace {

constexpr size_t kWidestCell = 40;

struct Options {
  std::string vm;
  std::string swaps;
  bool resend_open = false;
  bool replace = false;
  bool beside_original = false;
  bool calls = false;
  bool withdrawn = false;
  bool listed = false;
  bool with_taken = false;
  bool with_undeclared = false;
  std::string outcomes_file;
};

// Keys and values are any bytes, so they are shown in quotes, and escaped.
std::string cell(const Json& swap, const char* field) {
  if (!swap.contains(field)) return "-";
  const std::string bytes = bank::read_base64({{field, swap.at(field).get<std::string>()}}, field);
  const std::string shown =
      Json(bytes.substr(0, kWidestCell)).dump(-1, ' ', true, Json::error_handler_t::replace);
  return printable(bytes.size() > kWidestCell ? shown + "..." : shown);
}

std::string swaps_table(const Json& swaps) {
  std::vector<std::vector<std::string>> rows{{"  SWAP", "KEY", "VALUE", "OUTCOME"}};
  for (const Json& swap : swaps) {
    const char* outcome = !swap.contains("swapped") ? "not known"
                          : swap.at("swapped")      ? "swapped"
                                                    : "refused";
    rows.push_back({"  " + word(swap.at("number")), cell(swap, "key"), cell(swap, "value"), outcome});
  }
  return table(rows);
}

std::string describe_risk(const std::string& vm, const Json& risk) {
  std::string text = fmt::format("{} could repeat swaps {} of its original: {}.\n", vm,
                                 word(risk.at("swaps")), word(risk.at("why")));
  if (!risk.at("original").is_null()) {
    const Json& last = risk.at("last_applied");
    text += fmt::format("The original's stream is {}{}. {}\n", word(risk.at("original").at("stream")),
                        risk.at("fenced") ? ", and is fenced" : "",
                        last.is_null()
                            ? "The service cannot show it without fencing it."
                            : "The last swap that the service has decided on it is " + word(last) + ".");
  }
  if (!risk.at("decided").empty())
    text += "Of those swaps, the service shows:\n" + swaps_table(risk.at("decided"));
  if (!risk.at("open").empty()) {
    text += "These were open in the export, and the copy would send them, though the original may have:\n" +
            swaps_table(risk.at("open"));
  }
  return text;
}

std::string describe_taken(const Json& report) {
  std::vector<std::string> names;
  for (const Json& request : report.value("taken_requests", Json::array()))
    names.push_back(word(request.at("client")) + '/' + word(request.at("number")));
  if (names.empty()) return "";
  return fmt::format(
      "Its guest will go on by itself with the requests that it had taken, though the original may have paid "
      "them: {}.\n",
      some_of(names));
}

std::string describe_own_work(const Json& report) {
  const Json why = report.value("own_work", Json());
  if (why.is_null()) return "";
  return fmt::format("Its guest may pay again with no request from anyone, since {}.\n", word(why));
}

// --listed rests on the operator's word that no client will repeat a request. Empty if that is enough.
std::string why_not_as_listed(const Cli& cli, const Options& options, const Json& report) {
  if (!report.at("held")) return "";
  if (cli.is_bulk()) {
    const std::string own_work = report.contains("own_work")
                                     ? describe_own_work(report)
                                     : "Its host is too old to say whether it pays with no request.\n";
    if (!own_work.empty()) return "until you accept it by its name. " + own_work + describe_taken(report);
    if (report.value("undeclared", false) && !options.with_undeclared) {
      return "without --with-undeclared. It is not declared --safe-to-end between-requests, so a timer or a "
             "queue of its own may pay again.\n" +
             describe_taken(report);
    }
  }
  const std::string taken = options.with_taken ? "" : describe_taken(report);
  return taken.empty() ? "" : "without --with-taken. " + taken;
}

Result<GivenDecisions> given_outcomes(ApiClient& api, const Options& options) {
  if (options.outcomes_file.empty()) return {};
  const Result<Json> report = review_copy(api, options.vm);
  if (!report) return pass_on(report);
  if (!report->at("held")) return {};
  GivenDecisions decisions;
  for (const Json& risk : report->at("risks")) {
    const Json& open = risk.at("open");
    if (open.empty()) continue;
    if (risk.at("original").is_null())
      return fail(Errc::invalid, "the stream of {}'s original is not known, so no line can be matched",
                  options.vm);
    auto found = read_outcomes_file(options.outcomes_file, risk.at("original").at("stream"),
                                    {open.front().at("number"), open.back().at("number")});
    if (!found) return pass_on(found);
    decisions[risk.at("outlet")] = std::move(*found);
  }
  return decisions;
}

// Only those of fenced streams, which are final. An endless range has to be asked for by name.
std::string listed_swaps(const Json& report) {
  std::vector<std::string> ranges;
  for (const Json& risk : report.at("risks")) {
    const Json& swaps = risk.at("swaps");
    if (!swaps.is_null() && !swaps.get<std::string>().ends_with('-')) ranges.push_back(swaps);
  }
  return fmt::to_string(fmt::join(ranges, ","));
}

Result<> accept(Cli& cli, ApiClient& api, const Options& options) {
  std::string query = fmt::format("?resend_open={}", options.resend_open);
  std::string swaps = options.swaps;
  if (options.listed) {
    const Result<Json> report = review_copy(api, options.vm);
    if (!report) return pass_on(report);
    if (const std::string why = why_not_as_listed(cli, options, *report); !why.empty()) {
      cli.print(*report, fmt::format("{} stays held {}", options.vm, why));
      cli.set_exit(Exit::refused);
      return {};
    }
    swaps = listed_swaps(*report);
  }
  if (!swaps.empty()) query += "&swaps=" + url_escape(swaps);
  if (options.withdrawn) query += "&withdrawn=true";
  if (options.replace) query += "&replace=true";
  if (options.beside_original) query += "&beside_original=true";
  if (options.calls) query += "&calls=true";
  return given_outcomes(api, options)
      .and_then([&](const auto& decisions) { return review_copy(api, options.vm, query, decisions); })
      .map([&](const Json& report) {
        cli.print(report, describe_review(report));
        if (report.at("held")) cli.set_exit(Exit::refused);
      });
}

}  // namespace

void add_outcomes_option(CLI::App& command, std::string& file) {
  command
      .add_option("--outcomes", file,
                  "Outcomes of open swaps that the service no longer shows, as `keel-bank audit` prints them")
      ->type_name("FILE");
}

CLI::Option* add_withdrawn_flag(CLI::App& command, bool& withdrawn) {
  return command.add_flag(
      "--withdrawn", withdrawn,
      "You have withdrawn the original's credentials at its HTTP outlets, which no fence covers");
}

Result<std::vector<Decision>> read_outcomes_file(const std::string& file, const std::string& stream,
                                                 SwapRange swaps) {
  std::vector<Decision> decisions;
  if (file.empty()) return decisions;
  const auto take = [&](const bank::Object& entry) {
    if (entry.contains("kind") && bank::read_text(entry, "kind") != "applied") return;
    if (bank::read_text(entry, "stream") != stream) return;
    Decision decision = host::read_given_decision(entry);
    if (swaps.covers({decision.outcome.number, decision.outcome.number}))
      decisions.push_back(std::move(decision));
  };
  std::ifstream lines(file);
  size_t count = 1;
  for (std::string line; std::getline(lines, line); ++count) {
    line = as_typed(line);
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    const auto taken = bank::parse(line, [&](const bank::Object& entry) { return take(entry), true; });
    if (!taken) return fail(Errc::invalid, "{}, line {}: {}", file, count, taken.error().message);
  }
  if (!lines.eof()) return fail(Errc::invalid, "cannot read {}", file);
  return decisions;
}

Result<Json> review_copy(ApiClient& api, const std::string& vm, const std::string& query,
                         const GivenDecisions& decisions) {
  return api
      .call({.method = "POST",
             .target = vm_target(vm) + "/accept" + query,
             .body = serialize(host::write_decisions(decisions)),
             .timeout = 30s})
      .and_then(body_json);
}

std::string describe_review(const Json& report) {
  const std::string vm = report.at("name");
  std::string details;
  std::string swaps;
  bool open = false;
  const bool calls = report.value("calls", false);
  bool may_live = calls && report.at("original_may_run");
  bool known = true;
  for (const Json& risk : report.at("risks")) {
    if (risk.at("swaps").is_null()) continue;
    details += describe_risk(vm, risk);
    swaps += (swaps.empty() ? "" : ",") + word(risk.at("swaps"));
    may_live = may_live || !risk.at("fenced");
    known = known && !risk.at("original").is_null();
    open = open || !risk.at("open").empty();
  }
  if (!report.at("held"))
    return fmt::format("{} may run{}{}.\n", vm, swaps.empty() ? "" : ", and may repeat swaps " + swaps,
                       calls ? ", and may repeat calls" : "");
  if (calls) {
    details += fmt::format(
        "{} knows nothing of the calls that it made or took after its checkpoint, and could make its own "
        "again as new ones. Compare its books with those of each service and VM at the other end.\n",
        vm);
  }
  details += describe_own_work(report) + describe_taken(report);
  const std::string accept = fmt::format("keel vm accept {}{}{}{}", vm, swaps.empty() ? "" : ' ' + swaps,
                                         open ? " --resend-open" : "", calls ? " --calls" : "");
  if (const auto hosts = report.value("given_up_hosts", std::vector<std::string>()); !hosts.empty()) {
    return details +
           fmt::format(
               "{} may be cut off, and still run it and make its calls. It will not run until you choose.\n"
               "  Bring them back, or switch them off, declare them lost and remove them. Then: {}\n"
               "  To let it run all the same: {} --beside-original\n",
               some_of(hosts), accept, accept);
  }
  if (const Json other = report.value("other_copy", Json()); !other.is_null()) {
    details += fmt::format("Another VM may make the same calls: {}.\n", word(other));
    if (!may_live)
      return details + fmt::format("Unless that VM has ended, both may pay: {} --beside-original\n", accept);
  }
  if (!may_live) return details + fmt::format("It will not run until you accept that: {}\n", accept);
  details += "It will not run until you choose.\n";
  if (known && !calls)
    details += fmt::format("  To fence the original for good: keel vm accept {} --replace\n", vm);
  if (known && calls) {
    details += fmt::format(
        "  Once you have withdrawn the original's credentials: keel vm accept {} --replace --withdrawn\n",
        vm);
  }
  return details + fmt::format("  To let both run, and both pay: {} --beside-original\n", accept);
}

void add_vm_accept_command(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  const auto run = [&cli, options](ApiClient& api) { return accept(cli, api, *options); };
  CLI::App& command =
      *cli.api_command(vm, "accept", "See which swaps an imported VM could repeat, or accept that", run);
  command.add_option("VM", options->vm)->required();
  CLI::Option* swaps = command.add_option(
      "SWAPS", options->swaps,
      "The original's swaps that it may repeat, such as 3-7, 3- for all from 3 on, or 3-,london:1-");
  command.add_flag("--resend-open", options->resend_open,
                   "Also send the export's open swaps whose outcomes are not known");
  command.add_flag("--calls", options->calls,
                   "Let a copy, or a VM that was recovered by force, repeat calls to HTTP outlets");
  CLI::Option* replace =
      command.add_flag("--replace", options->replace,
                       "Fence the original for good, wherever it runs, so that it pays no more");
  command
      .add_flag("--beside-original", options->beside_original,
                "Let it run although the original or another copy may run too, and both may then pay")
      ->excludes(replace);
  add_withdrawn_flag(command, options->withdrawn)->needs(replace);
  command
      .add_flag("--listed", options->listed,
                "Accept the final range of a fenced original, whatever it is. A selector leaves out VMs that "
                "pay unasked")
      ->excludes(swaps, replace);
  command
      .add_flag("--with-taken", options->with_taken,
                "Let --listed accept a guest that will go on with requests too")
      ->needs("--listed");
  command
      .add_flag("--with-undeclared", options->with_undeclared,
                "You vouch that the selected services with no --safe-to-end pay only for requests")
      ->needs("--listed");
  add_outcomes_option(command, options->outcomes_file);
}

}  // namespace keel::cli
