import { goTo } from "../data/address";
import type { EventBoard } from "../data/answers";
import { counted } from "../data/words";
import { isMissedAlarm } from "./Events";

export const boardRefreshMs = 400;
/** A watching gateway notes its progress twice a second, and an answer is reused for a quarter of one. */
const watchedWithinMs = 750 + boardRefreshMs + 350;

type Condition = [look: string, words: string];

interface Evidence {
  board?: EventBoard;
  /** The live estimates are fresh, and show nearly all of the grid. */
  gridIsSeen: boolean;
  nowMs: number;
  /** How old the newest estimate can be on a sound site. */
  estimateAgeMs: number;
  isAttacked: boolean;
}

function gravestOpen(board?: EventBoard): Condition | undefined {
  const open = board?.events.filter(({ ended }) => !ended) ?? [];
  const alarms = open.filter(({ severity }) => severity === "alarm");
  const warnings = open.filter(({ severity }) => severity === "warning");
  if (alarms.some(({ kind }) => kind === "island")) return ["alarm", "island"];
  if (alarms.length > 0)
    return ["alarm", alarms.length === 1 ? alarms[0].kind : counted(alarms.length, "alarm")];
  const missed = board?.events.filter(isMissedAlarm) ?? [];
  if (missed.length > 0) {
    const words = `${missed.length === 1 ? missed[0].kind : counted(missed.length, "alarm")} ended`;
    return ["caution", warnings.length > 0 ? `${counted(warnings.length, "warning")}, ${words}` : words];
  }
  return warnings.length > 0 ? ["caution", counted(warnings.length, "warning")] : undefined;
}

/** That nothing more is open takes a complete answer, of a moment ago, about a grid that can be seen. */
function condition({ board, gridIsSeen, nowMs, estimateAgeMs }: Evidence): Condition {
  const isFresh =
    board?.watched_until && nowMs - Date.parse(board.watched_until) <= watchedWithinMs + estimateAgeMs;
  const open = gravestOpen(board);
  if (gridIsSeen && isFresh && board.complete) return open ?? ["good", "no alarms"];
  return open ? [open[0], `${open[1]}, other alarms unknown`] : ["caution", "alarms unknown"];
}

export function GridCondition(evidence: Evidence) {
  const [look, words] = condition(evidence);
  return (
    <div
      id="condition"
      role="status"
      className={evidence.isAttacked && look === "good" ? "caution" : look}
      onClick={() => goTo("live")}
    >
      {words}
      {evidence.isAttacked && ", likely attack"}
    </div>
  );
}
