#include "host/api/backup_view.h"

namespace keel::host {

Json backup_json(const std::optional<BackupStatus>& backup) {
  if (!backup) return nullptr;
  const BackupHead& head = backup->head;
  return {{"sender", backup->sender ? Json(backup->sender.value) : Json()},
          {"lag_s", to_ms(backup->lag) / 1000},
          {"checkpoint", head.number != 0 ? Json(head.position.number) : Json()},
          {"base", head.base},
          {"wish_met", backup->wish_met ? Json(*backup->wish_met) : Json()},
          {"trouble", backup->trouble}};
}

Json backups_json(const std::vector<VmView>& views) {
  std::vector<Duration> lags;
  size_t without_base = 0;
  for (const VmView& view : views) {
    if (view.status == nullptr || !view.status->backup) continue;
    lags.push_back(view.status->backup->lag);
    without_base += view.status->backup->head.number == 0 ? 1 : 0;
  }
  if (lags.empty()) return nullptr;
  return {{"vms", lags.size()},
          {"behind", std::ranges::count_if(lags, [](Duration lag) { return lag > kMostBackupLag; })},
          {"without_base", without_base},
          {"lag_s", to_ms(std::ranges::max(lags)) / 1000}};
}

std::string backup_concern(const VmView& view) {
  if (view.status == nullptr || !view.status->backup || view.status->backup->lag <= kMostBackupLag) return "";
  const BackupStatus& backup = *view.status->backup;
  return (backup.head.number == 0 ? fmt::format("it has no whole backup after {} s", backup.lag / 1s)
                                  : fmt::format("its backup is {} s behind", backup.lag / 1s)) +
         (backup.trouble.empty() ? "" : " (" + backup.trouble + ")");
}

}  // namespace keel::host
