# shellcheck shell=bash
# Commands and options come from the program's own help.
_meridian() {
  local word=${COMP_WORDS[COMP_CWORD]} path=() help verbs next
  for next in "${COMP_WORDS[@]:1:COMP_CWORD-1}" ''; do
    help=$("${COMP_WORDS[0]}" "${path[@]}" --help 2>/dev/null)
    verbs=$(sed -n '/^Subcommands:/,$ s/^  \([a-z][a-z-]*\).*/\1/p' <<<"$help")
    if [[ -z $next ]] || ! grep -qxF -- "$next" <<<"$verbs"; then break; fi
    path+=("$next")
  done
  [[ $word == -* ]] && verbs=$(grep -E '^  -' <<<"$help" | grep -oE -- '--[a-z][a-z-]*')
  mapfile -t COMPREPLY < <(compgen -W "$verbs" -- "$word")
}
complete -o default -F _meridian meridian
