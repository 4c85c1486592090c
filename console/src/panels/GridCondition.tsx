import { goTo } from "../data/address";
import type { EventBoard, Incident } from "../data/answers";
import { counted } from "../data/words";
import { isGoingOn, isMissedAlarm, openBlindSpots } from "./Events";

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
  incidents?: Incident[];
}

function gravestOpen(board?: EventBoard): Condition | undefined {
  const open = board?.events.filter(isGoingOn) ?? [];
  const alarms = open.filter(({ severity }) => severity === "alarm");
  const warnings = open.filter(({ severity }) => severity === "warning");
  if (alarms.some(({ kind }) => kind === "island")) return ["alarm", "island"];
  if (alarms.length > 0)
    return ["alarm", alarms.length === 1 ? alarms[0].kind : counted(alarms.length, "alarm")];
  const missed = board?.events.filter(isMissedAlarm) ?? [];
  const words = [
    warnings.length > 0 && counted(warnings.length, "warning"),
    board?.events.some(({ ended, rejoined }) => rejoined && !ended) && "island rejoined",
    missed.length > 0 && `${missed.length === 1 ? missed[0].kind : counted(missed.length, "alarm")} ended`,
  ].filter(Boolean);
  return words.length > 0 ? ["caution", words.join(", ")] : undefined;
}

/** That nothing more is open takes a complete answer, of a moment ago, about a grid that can be seen. */
function condition({ board, gridIsSeen, nowMs, estimateAgeMs, incidents }: Evidence): Condition {
  const isFresh =
    board?.watched_until && nowMs - Date.parse(board.watched_until) <= watchedWithinMs + estimateAgeMs;
  const open = gravestOpen(board);
  if (gridIsSeen && isFresh && board.complete && incidents) {
    const [look, words] = open ?? ["good", "no alarms"];
    return [look, openBlindSpots(board).length > 0 ? `${words}, with blind spots` : words];
  }
  return open ? [open[0], `${open[1]}, other alarms unknown`] : ["caution", "alarms unknown"];
}

export function GridCondition(evidence: Evidence) {
  const [look, words] = condition(evidence);
  const attacks =
    evidence.incidents?.filter(({ kind, acknowledged }) => kind === "likely attack" && !acknowledged) ?? [];
  return (
    <div
      id="condition"
      role="status"
      className={attacks.length > 0 && look === "good" ? "caution" : look}
      onClick={() => goTo("live")}
    >
      {words}
      {attacks.length > 0 && `, likely attack${attacks.some(({ open }) => open) ? "" : " ended"}`}
    </div>
  );
}
