#include "cli/backup/bulk.h"

#include <future>

#include "cli/text.h"
#include "client/errors.h"

namespace keel::cli {

Result<> in_parallel(std::string_view doing, size_t count, size_t threads,
                     const std::function<void(size_t)>& job, const std::function<std::string()>& detail) {
  std::atomic<size_t> next = 0;
  std::atomic<size_t> done = 0;
  const auto work = [&] {
    Progress::silence();
    for (size_t index = 0; !interrupted() && (index = next++) < count; ++done) job(index);
  };
  std::vector<std::future<void>> workers(std::min(count, threads));
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  Progress progress;
  for (auto& worker : workers) {
    while (worker.wait_for(100ms) != std::future_status::ready) {
      progress.show(fmt::format("{} {} {} of {} VMs{}", doing,
                                Progress::bar(static_cast<double>(done) / static_cast<double>(count)),
                                done.load(), count, detail ? detail() : ""));
    }
    worker.get();
  }
  if (done < count) return fail(Errc::unknown, "interrupted while {}", doing);
  return {};
}

void for_each_backup(Cli& cli, Archive& archive, std::vector<Backup>& backups, std::string_view doing,
                     const std::function<Result<BackupLine>(Backup&)>& job) {
  std::vector<Result<BackupLine>> lines(backups.size(), fail(Errc::io, "interrupted before it was begun"));
  const auto run = [&](size_t index) {
    Backup& backup = backups[index];
    lines[index] = backup.error ? tl::unexpected(*backup.error) : job(backup);
    backup.history.reset();  // Those of a whole fleet would fill the memory.
  };
  const Result<> ran = in_parallel(doing, backups.size(), archive.options().jobs, run,
                                   [&] { return fmt::format(", {} MiB read", archive.bytes_read() / MiB); });
  Json vms = Json::array();
  std::vector<std::string> failed;
  std::vector<std::vector<std::string>> rows;
  for (size_t index = 0; index < backups.size(); ++index) {
    const auto& [name, id] = backups[index].vm;
    const Result<BackupLine>& line = lines[index];
    vms.push_back(line ? line->fields : error_json(line.error()));
    vms.back().update({{"name", name}, {"id", to_hex(id.value)}});
    rows.push_back(
        {name, to_hex(id.value), printable(line ? line->text : "FAILED: " + line.error().message)});
    if (!line) failed.push_back(name);
  }
  cli.print({{"vms", std::move(vms)}, {"failed", failed}}, table(rows));
  if (failed.empty()) return;
  fmt::print(stderr, "keel: it failed for {} of {} VMs: {}\n", failed.size(), backups.size(),
             some_of(failed));
  cli.set_exit(ran && !interrupted() ? Exit::failed : Exit::interrupted);
}

}  // namespace keel::cli
