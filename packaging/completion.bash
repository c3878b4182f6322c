# shellcheck shell=bash
# Completes keel's commands and options from its own help, and otherwise file names.

_keel_offers() {
  "$1" "${@:2}" --help 2>/dev/null | awk '
    /^[A-Z].*:$/ { section = $0 }
    section == "Subcommands:" && /^  [a-z]/ { print $1 }
    section == "Options:" && match($1, /--[a-z-]+/) { print substr($1, RSTART, RLENGTH) }'
}

_keel() {
  local command=("${COMP_WORDS[0]}") offers word
  offers=$(_keel_offers "${command[@]}")
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $word != -* ]] && grep -qxF -- "$word" <<<"$offers"; then
      command+=("$word")
      offers=$(_keel_offers "${command[@]}")
    fi
  done
  word=${COMP_WORDS[COMP_CWORD]}
  [[ $word == -* ]] || offers=$(grep -v '^-' <<<"$offers")
  mapfile -t COMPREPLY < <(compgen -W "$offers" -- "$word")
}

complete -o default -F _keel keel
