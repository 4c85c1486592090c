import { type Finding, Status } from "./feed";

export const statuses = [
  Status.anchored,
  Status.checked,
  Status.unchecked,
  Status.contested,
  Status.unobservable,
];

export const statusMeanings: Record<Status, string> = {
  [Status.anchored]: "Signed measurements alone determine it. No forgery can move it beyond its bound.",
  [Status.checked]:
    "No one station or concentrator could move it by 0.02 pu unnoticed. Several together could.",
  [Status.unchecked]: "Too little backs it: one lying station or concentrator could move it unnoticed.",
  [Status.contested]:
    "It rests on measurements that are in doubt, or no reading shows that it is connected. Don't act on it.",
  [Status.unobservable]: "The accepted measurements don't determine it, so it has no value.",
};

/** Reasons that speak for themselves are not here. */
const reasonMeanings: Record<string, string> = {
  "no frame": "no frame came in time",
  "not due": "it reports at a lower rate, and owes no frame now",
  "no value": "its frame has no value for it",
  "bad signature": "the frame's signature is false",
  "missing signature": "the frame should be signed, and isn't",
  "device error": "the device reports an error",
  "test mode": "the device is in test mode",
  "clock unlocked": "its clock has lost its time source",
  "placed by arrival": "its time was guessed from its arrival",
  "copies differ": "its two paths brought different frames",
  residual: "it doesn't fit the other measurements",
  "contradicts neighbours": "neighbouring stations say otherwise",
  "contradicts signed data": "signed stations say otherwise",
  "sudden change": "it jumped, and its neighbours didn't",
  "unexplained drift": "it crept away from signed stations, which didn't move",
  "impossible injection": "it implies loads or generation beyond the buses' limits",
  "model unconfirmed": "this estimate may lack a recent switching or change of the model",
  "looks reversed": "it flows against the model's case, and nothing else checks it",
  "switches disagree": "the readings don't fit this bus's switches as they are reported",
  disconnected: "open switches leave this voltage channel in no bus",
  "not seen to move": "it may be an old reading, as it repeats the frame before or follows a gap",
  untested: "its witnesses are silent, and the stores have yet to say whether they contradicted it",
  "configuration unconfirmed": "its publisher has announced a change",
  "back from a gap": "it may have frozen while it went unread",
  "one phase": "its row in channels.csv names one phase, and not the positive sequence",
  "frozen value": "its value has stopped changing",
  "clock error": "all its angles are turned, as by a wrong clock",
  quarantined: "it was wrong lately, and is held out for now",
  "recently excluded": "it was excluded a moment ago",
  "sole witness against a neighbour": "it alone speaks against a neighbour",
  "branch open": "it is open, although the model has it closed",
  "branch closed": "it is closed, although the model has it open",
  "branch in doubt": "the data doesn't show whether it is open",
  "model mismatch": "the model doesn't fit the measurements here",
  "checks unfinished": "there was no time to finish checking it",
  "concentrator disagrees": "its copies differ from those of several others",
};

export const explainReason = (reason: string) => reasonMeanings[reason] ?? reason;

export function explain({ subject, verdict, reason }: Finding) {
  const opening = { excluded: "Excluded", flagged: "Used but flagged", missing: "Missing" }[verdict];
  // Only the branch itself is named for differing from the model.
  const cause =
    reason === "branch open" && subject !== "branch" ? "its branch is open" : explainReason(reason);
  return `${opening}: ${cause}.`;
}

export const isoTime = (timeMs: number) => new Date(Math.round(timeMs)).toISOString();
export const clockTime = (time: number | string) => new Date(time).toISOString().slice(11, 19);
export const whole = (count: number) => count.toLocaleString("en-US");
export const counted = (count: number, one: string, many = `${one}s`) =>
  `${whole(count)} ${count === 1 ? one : many}`;

export const amount = (value: number | null | undefined, digits: number, unit = "") =>
  value == null || Number.isNaN(value)
    ? "no value"
    : `${value.toFixed(digits).replace(/^-(?=[0.]*$)/, "")}${unit}`;
