# shellcheck shell=bash
# Stands in for the servers' machines in docs/runbook.md. They are all this one, under $SITE.

ssh() { bash -ec "${*:2}"; }
chown() { :; }
mount() { :; }  # The empty folder stands for the volume.
runuser() { "${@:4}"; }

# The package is a tar file of programs.
apt-get() { tar -C "$SITE/bin" --unlink-first -xf "${*: -1}"; }

launch() {
  setsid "${@:2}" </dev/null >>"$SITE/units/$1.log" 2>&1 &
  echo $! >"$SITE/units/$1.pid"
}

restart_on_failure() {
  trap 'kill $!; wait; exit' TERM
  until "$1" & wait $!; do sleep 3 & wait $!; done
}

systemd-run() {
  if [[ $* == *Restart=on-failure* ]]; then
    launch "$2" bash -c "restart_on_failure ${*: -1}"
  else
    launch "$2" "${*: -1}"
  fi
}

systemctl() {
  local unit=${*: -1} pid
  unit=${unit%\*}
  [[ $1 != enable ]] || touch "$SITE/units/$unit.enabled"
  pid=$(cat "$SITE/units/$unit.pid" 2>/dev/null) || pid=
  case $1 in
    start | enable) launch "$unit" "$SITE/etc/${unit#keel@}/run" ;;
    stop)
      [[ -z $pid ]] || kill "$pid" || true
      while grep -qs '^State:\s[^Z]' "/proc/${pid:-none}/status"; do sleep 0.05; done
      rm -f "$SITE/units/$unit.pid"
      ;;
    restart) systemctl stop "$unit" && systemctl start "$unit" ;;
    kill) kill -s "${3#--signal=}" "$pid" ;;
    *) return 1 ;;
  esac
}

export -f ssh chown mount runuser apt-get launch restart_on_failure systemd-run systemctl
