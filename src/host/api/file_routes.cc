// A VM's files: comparing a root with them, and copying them in and out.
#include <charconv>
#include <climits>
#include <random>

#include "base/hash.h"
#include "files/copy.h"
#include "host/api/forward.h"
#include "host/api/question.h"
#include "host/api/routes.h"
#include "protocol/limits.h"

namespace keel::host {
namespace {

using files::Copy;

constexpr size_t kLargestExchange = 64 * MiB;
constexpr size_t kSmallCopy = 1 * MiB;
constexpr Duration kCopyPatience = 120s;

enum class Form : uint8_t { file, archive };

using WithRecord = std::function<void(const Exchange&, const VmRecord&)>;

void with_record_on_holder(const Services& services, const Exchange& original, Duration work,
                           WithRecord next) {
  const auto serve = [&services, next = std::move(next)](const Exchange& exchange) {
    find_record(services, exchange.names().vm,
                exchange.then([exchange, next](const VmRecord& record) { next(exchange, record); }));
  };
  on_holder(services, original, serve, work);
}

void compare(const Services& services, const Exchange& original) {
  const Result<bool> compares = original.flag("compare");
  if (!compares) return original.refuse(compares.error());
  const files::Ask ask = *compares ? files::Ask::compare : files::Ask::inventory;
  with_record_on_holder(services, original, kQuestionPatience,
                        [&services, ask](const Exchange& exchange, const VmRecord& record) {
                          const auto reply = exchange.then([exchange](const std::vector<Bytes>& parts) {
                            HttpResponse response{.content_type = "application/octet-stream"};
                            for (const Bytes& part : parts) response.body += part.view();
                            exchange.respond(std::move(response));
                          });
                          ask_about_files(services, exchange, record, ask, {nullptr, exchange.request().body},
                                          kLargestExchange, reply);
                        });
}

// A large one would hold up the worker, which passes all requests on, and a small one should not wait for a
// root.
const Executor& thread_for(const Services& services, size_t bytes) {
  return bytes > kSmallCopy ? services.roots : services.worker;
}

uint64_t draw() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

Result<std::string> read_path(const Exchange& exchange) {
  std::string path = exchange.parameter("path").value_or("");
  if (path.starts_with('/') && path.size() < PATH_MAX && path.find('\0') == std::string::npos) return path;
  return fail(Errc::invalid, "path must begin with /, and have under {} bytes, none of them zero", PATH_MAX);
}

Result<HttpResponse> response_with(const Copy& copy, Form form, const std::string& path) {
  if (form == Form::file) {
    if (copy.is_folder()) return pass_on(files::check_verdict({0, EISDIR, path}));
    return HttpResponse{.body = copy.to_content(), .content_type = "application/octet-stream"};
  }
  const std::string name = files::name_to_copy(path);
  return copy.to_tar(name.empty() ? "." : name).map([](std::string tar) {
    return HttpResponse{.body = std::move(tar), .content_type = "application/x-tar"};
  });
}

template <Form form>
void copy_out(const Services& services, const Exchange& original) {
  const Result<std::string> path = read_path(original);
  if (!path) return original.refuse(path.error());
  const auto read = [&services, path = *path](const Exchange& exchange, const VmRecord& record) {
    const auto reply = exchange.then([&services, exchange, path](std::vector<Bytes> pieces) {
      const Executor& thread = thread_for(services, pieces.size() * files::kLargestPiece);
      run_soon(thread, [exchange, path, pieces = std::move(pieces)] {
        Result<HttpResponse> response = Copy::from_pieces(pieces).and_then(
            [&](const Copy& copy) { return response_with(copy, form, path); });
        response ? exchange.respond(std::move(*response)) : exchange.refuse(response.error());
      });
    });
    ask_about_files(services, exchange, record, files::Ask::copy_out, Bytes(path), files::kLargestCopyArchive,
                    reply);
  };
  with_record_on_holder(services, original, kQuestionPatience, read);
}

struct Order {
  Form form{};
  files::CopyBegin begin;
  bool old_copies_settled = false;
  uint32_t permissions = 0644;  // This and the next are for Form::file.
  int64_t modified = 0;
};

Result<Order> read_order(const Exchange& exchange, Form form) {
  const Result<std::string> path = read_path(exchange);
  if (!path) return pass_on(path);
  const Result<bool> settled = exchange.flag("old_copies_settled");
  if (!settled) return pass_on(settled);
  Order order{form, {.path = *path, .name = exchange.parameter("name").value_or("")}, *settled};
  const std::string& name = order.begin.name;
  if (files::name_to_copy(name) != name || name.size() > NAME_MAX || name.find('\0') != std::string::npos)
    return fail(Errc::invalid, "name must be a file's name, of up to {} bytes", NAME_MAX);
  const std::string mode = exchange.parameter("mode").value_or("644");
  const auto [end, error] = std::from_chars(mode.data(), &mode[mode.size()], order.permissions, 8);
  if (error != std::errc() || end != &mode[mode.size()] || order.permissions > ACCESSPERMS)
    return fail(Errc::invalid, "mode must be an octal number up to 777");
  return exchange.number("modified", Duration(wall_clock_ns()) / 1s).map([&](uint64_t modified) {
    order.modified = static_cast<int64_t>(std::min<uint64_t>(modified, INT64_MAX));
    return order;
  });
}

struct Prepared {
  files::CopyBegin begin;
  files::CopyName name;
  std::vector<Bytes> pieces;
  Json summary;
};

// Not for the core.
Result<Prepared> prepare(const Exchange& exchange, Order order) {
  const Bytes body(std::exchange(exchange.request().body, {}));
  files::CopyBegin& begin = order.begin;
  begin.attempt = draw();
  begin.id = hash64(body.view(),
                    hash64(encode(std::vector{*exchange.parameter("request"), begin.path, begin.name})));
  const Result<Copy> copy = order.form == Form::file ? Copy::of_file(body, order.permissions, order.modified)
                                                     : Copy::from_tar(body);
  return copy.map([&](const Copy& all) {
    files::CopyName name{hash64(*exchange.parameter("request")),
                         hash64(encode(std::vector{begin.path, begin.name}), all.hash_of_contents())};
    if (exchange.parameter("request")->starts_with(files::kDrawnRequest))
      name.past = files::CopyName::Past::none;
    if (order.old_copies_settled) name.past = files::CopyName::Past::settled;
    return Prepared{begin,
                    name,
                    all.to_pieces(begin, name),
                    {{"vm", exchange.names().vm}, {"files", all.files()}, {"bytes", all.bytes()}}};
  });
}

void deliver(const Services& services, const Exchange& exchange, const VmRecord& record,
             const Prepared& copy) {
  if (const Result<> wanted = exchange.still_wanted(); !wanted) return exchange.refuse(wanted.error());
  const auto done = [=, &services, question = files::CopyQuestion{copy.begin.id, copy.name},
                     summary = copy.summary](const Result<CopyVerdict>& verdict) {
    const Result<> made = verdict.and_then(files::check_verdict);
    if (made) return exchange.reply(summary);
    if (verdict || made.error().code != Errc::conflict) return exchange.refuse(made.error());
    // No kernel runs that could tell a repeat. The program may even have ended because it got these files.
    const auto reply = exchange.then([=](const std::vector<Bytes>& found) {
      const Result<> earlier =
          found.empty() ? made : decode<CopyVerdict>(found.front()).and_then(files::check_verdict);
      earlier ? exchange.reply(summary) : exchange.refuse(earlier.error());
    });
    ask_about_files(services, exchange, record, files::Ask::has_copy, Bytes(encode(question)), kSmallCopy,
                    reply);
  };
  services.node.copy_in(record.id, copy.begin.attempt, copy.pieces,
                        while_holding<CopyVerdict>(services, done, kCopyPatience));
}

template <Form form>
void copy_in(const Services& services, const Exchange& original) {
  const Result<Order> order = read_order(original, form);
  if (!order) return original.refuse(order.error());
  // This host may itself repeat the request, to follow the VM.
  original.request().query.try_emplace("request", std::string(files::kDrawnRequest) + to_hex(draw()));
  const auto write = [&services, order = *order](const Exchange& exchange, const VmRecord& record) {
    if (const Result<> rooted = check_has_root(services, record.id); !rooted)
      return exchange.refuse(rooted.error());
    run_soon(thread_for(services, exchange.request().body.size()), [=, &services] {
      Result<Prepared> copy = prepare(exchange, order);
      if (!copy) return exchange.refuse(copy.error());
      services.on_core(
          [=, &services, copy = std::move(*copy)] { deliver(services, exchange, record, copy); });
    });
  };
  with_record_on_holder(services, original, kCopyPatience, write);
}

}  // namespace

void add_file_routes(Router& router, const Services& services) {
  router.add({.method = "POST",
              .pattern = "/v1/vms/{vm}/files",
              .handler = on_core(services, compare),
              .parameters = {"compare"},
              .max_body = kLargestExchange});
  router.add({"GET", "/v1/vms/{vm}/file", on_core(services, copy_out<Form::file>), {"path"}});
  router.add({"GET", "/v1/vms/{vm}/archive", on_core(services, copy_out<Form::archive>), {"path"}});
  router.add({.method = "PUT",
              .pattern = "/v1/vms/{vm}/file",
              .handler = on_core(services, copy_in<Form::file>),
              .parameters = {"path", "name", "request", "old_copies_settled", "mode", "modified"},
              .max_body = limits::kCopyBytes});
  router.add({.method = "PUT",
              .pattern = "/v1/vms/{vm}/archive",
              .handler = on_core(services, copy_in<Form::archive>),
              .parameters = {"path", "name", "request", "old_copies_settled"},
              .max_body = files::kLargestCopyArchive});
}

}  // namespace keel::host
