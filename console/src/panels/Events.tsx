import { useContext, useMemo, useRef, useState } from "react";
import type { EventBoard, GridEvent } from "../data/answers";
import { gateways, messageOf } from "../data/gateways";
import type { Grid, Picture, Subject } from "../data/grid";
import { useKept } from "../data/useKept";
import { clockTime, counted, isoTime } from "../data/words";
import type { Callout } from "../map/paint";
import { listOfDoubts, Navigation, NoteField } from "./common";

export interface Asked {
  answer?: EventBoard;
  failure?: string;
}

const shownAtFirst = 4;
const calloutsMax = 6;
/** The charts show the minute before the moment on show. */
const plottedAfterMs = 40_000;
const savedWithinMs = 2000;
/** Enough for a fault to have cleared. */
const plottedAfterLeastMs = 500;
const gapsShown = 3;
/** A finger can't be seen to aim, so a card takes no tap until it has been in its place for this long. */
const settledAfterMs = 1000;

export const isGoingOn = ({ ended, rejoined }: GridEvent) => !ended && !rejoined;

export const isMissedAlarm = ({ ended, severity, acknowledged, withdrawn }: GridEvent) =>
  ended !== undefined && severity === "alarm" && !acknowledged && !withdrawn;

export const openBlindSpots = (board?: EventBoard) => board?.blind_spots?.filter(({ to }) => !to) ?? [];

/** With its date, unless that is the present one. */
const timeText = (time: string, nowMs: number) =>
  isoTime(nowMs).startsWith(time.slice(0, 10)) ? clockTime(time) : `${time.slice(0, 10)} ${clockTime(time)}`;

/** A moment that nobody saw is given as the span in which it lies. */
function spanText(event: GridEvent, nowMs: number) {
  const text = (latest: string, earliest?: string) =>
    earliest
      ? `between ${timeText(earliest, nowMs)} and ${timeText(latest, nowMs)}`
      : timeText(latest, nowMs);
  const began = text(event.time, event.time_earliest);
  if (event.withdrawn) return `${began}, withdrawn`;
  if (event.ended) return `${began} to ${text(event.ended, event.ended_earliest)}`;
  return event.rejoined ? `${began}, rejoined at ${text(event.rejoined)}` : `since ${began}`;
}

function caveatOf({ withdrawn, provisional, ended_earliest }: GridEvent) {
  if (withdrawn) return "Withdrawn: the saved estimates didn't bear it out.";
  return [
    provisional && "Provisional: it was told while the stores couldn't save it.",
    ended_earliest && "Its end wasn't seen, so the time of that is uncertain.",
  ]
    .filter(Boolean)
    .join(" ");
}

const evidence = {
  confirmed: "Signed data confirms it.",
  unconfirmed: "Signed data can't tell whether it is real.",
  contradicted: "Signed data contradicts readings there, so it may be forged.",
};

const busesOf = (numbers: number[]) => numbers.map((key): Subject => ({ kind: "bus", key }));

export function eventCallouts(grid: Grid, board?: EventBoard): Callout[] {
  const rowsOf = (numbers: number[]) => busesOf(numbers).flatMap((bus) => grid.busesOf(bus));
  // A tripped line has its own mark on the map.
  const open = board?.events.filter(
    (event) => isGoingOn(event) && event.kind !== "line trip" && event.severity !== "info",
  );
  return (open ?? []).slice(0, calloutsMax).map(({ kind, bus, buses, hz, shape, sources }) =>
    shape
      ? {
          text: `${hz?.toFixed(2)} Hz${bus !== undefined ? ", likeliest source" : sources ? ", source near here" : ""}`,
          buses: rowsOf(sources ? [sources[0].bus] : buses),
          swings: shape.flatMap((swing) =>
            rowsOf([swing.bus]).map((row) => ({
              bus: row,
              size: swing.degrees / shape[0].degrees,
              phaseDeg: swing.phase,
            })),
          ),
        }
      : {
          text: kind === "island" ? `island, ${hz?.toFixed(2)} Hz` : kind,
          buses: rowsOf(buses),
          outlined: kind === "island",
        },
  );
}

export function Events({
  picture,
  answer,
  failure,
  mayAcknowledge,
}: Asked & { picture: Picture; mayAcknowledge: boolean }) {
  const [showAll, setShowAll] = useState(false);
  // By id. They outlast their cards, which go with any failed poll.
  const [attempts, setAttempts] = useState<Record<string, { failure?: string } | undefined>>({});
  const [notes, setNotes] = useKept<Record<string, string | undefined>>("events' notes", {});
  const acknowledge = (id: string) => {
    const keep = (attempt: { failure?: string }) => setAttempts((before) => ({ ...before, [id]: attempt }));
    keep({});
    gateways
      .change({ action: "acknowledge", event: id, note: notes[id] ?? "" })
      .catch((error) => keep({ failure: messageOf(error) }));
  };
  const events = [...(answer?.events ?? [])];
  // Under the pointer cards keep their places, and new ones go below, so that a click lands where it was aimed.
  const [isPointedAt, setPointedAt] = useState(false);
  const order = useRef<string[]>([]);
  if (isPointedAt) {
    const place = ({ id }: GridEvent) => order.current.indexOf(id) + 1 || order.current.length + 1;
    events.sort((one, other) => place(one) - place(other));
  }
  if (answer) order.current = events.map(({ id }) => id);
  const foremost = answer?.events.slice(0, shownAtFirst) ?? [];
  const cards = events.filter(
    (event, place) =>
      showAll || place < shownAtFirst || foremost.includes(event) || (notes[event.id] && !event.acknowledged),
  );
  const gaps = answer?.unwatched ?? [];
  const { timeMs } = picture.estimate;
  return (
    <section id="events" onPointerEnter={() => setPointedAt(true)} onPointerLeave={() => setPointedAt(false)}>
      <h2>The grid {answer && <small>{events.filter(isGoingOn).length} going on</small>}</h2>
      {failure && <p className="warning">Unknown: {failure}</p>}
      {answer && !answer.watching && <p className="warning">No gateway is known to watch the whole grid.</p>}
      {answer && !answer.complete && (
        <p className="warning">This may be incomplete: {listOfDoubts(answer.doubts)}.</p>
      )}
      {openBlindSpots(answer).map(({ from, text }) => (
        <p key={text} className="warning blind-spot">
          Since {timeText(from, timeMs)}: {text}
        </p>
      ))}
      {answer?.events.length === 0 && <p className="quiet">No event was told in the last day.</p>}
      {cards.map((event, place) => (
        <Card
          key={event.id}
          {...{ picture, event, place }}
          attempt={attempts[event.id]}
          note={notes[event.id] ?? ""}
          setNote={(note) => setNotes((before) => ({ ...before, [event.id]: note }))}
          acknowledge={mayAcknowledge ? () => acknowledge(event.id) : undefined}
        />
      ))}
      {showAll && answer && answer.more > 0 && (
        <p className="quiet">{answer.more} more are not listed here.</p>
      )}
      {(showAll || events.length > cards.length) && (
        <button className="link" onClick={() => setShowAll(!showAll)}>
          {showAll ? "Fewer events" : counted(events.length - cards.length, "more event")}
        </button>
      )}
      {gaps.length > 0 && (
        <p id="unwatched" className="quiet">
          Events may be missing from{" "}
          {gaps
            .slice(-gapsShown)
            .map(({ from, to }) => `${timeText(from, timeMs)} to ${timeText(to, timeMs)}`)
            .join(", ")}
          {gaps.length > gapsShown && ` and ${counted(gaps.length - gapsShown, "earlier span")}`}, when no
          gateway watched the whole grid.
        </p>
      )}
    </section>
  );
}

function Card(props: {
  picture: Picture;
  event: GridEvent;
  place: number;
  attempt?: { failure?: string };
  note: string;
  setNote: (note: string) => void;
  acknowledge?: () => void;
}) {
  const { picture, event, place, attempt, note, setNote, acknowledge } = props;
  const placedAtMs = useMemo(() => performance.now(), [place]);
  const isStrayTap = useRef(false);
  const { timeMs } = picture.estimate;
  const { attend, goBack } = useContext(Navigation);
  const { acknowledged } = event;
  const caveat = caveatOf(event);
  const plot = () => {
    const line = event.branch && picture.grid.subjectNamed({ station: 0, name: event.branch });
    attend({ subjects: line ? [line] : busesOf([event.bus ?? event.buses[0]]), closeUp: true });
    const beganMs = Date.parse(event.time);
    goBack(
      Math.max(beganMs + plottedAfterLeastMs, Math.min(beganMs + plottedAfterMs, timeMs - savedWithinMs)),
    );
  };
  const places = event.sources?.map(({ bus }) => bus) ?? [...new Set([event.bus ?? [], event.buses].flat())];
  return (
    <article className={`event ${isGoingOn(event) ? `open-${event.severity}` : ""}`} data-event={event.kind}>
      <h3>
        {event.limit ?? event.kind}
        <small>
          {event.severity}, {spanText(event, timeMs)}
        </small>
      </h3>
      <p>{event.text}</p>
      {caveat && <p className="warning">{caveat}</p>}
      {!event.withdrawn && (
        <p className={event.status === "contradicted" ? "warning" : "quiet"}>{evidence[event.status]}</p>
      )}
      {!event.ended && event.input !== "good" && <p className="warning">Its input is {event.input}.</p>}
      <div className="actions">
        <button onClick={() => attend({ subjects: busesOf(places), closeUp: true })}>Locate</button>
        <button onClick={plot}>Plots</button>
        {acknowledge && !acknowledged && (
          <NoteField {...{ note, setNote }} send={attempt && !attempt.failure ? undefined : acknowledge} />
        )}
        {acknowledge && !acknowledged && (
          <button
            disabled={attempt && !attempt.failure}
            onPointerDown={({ pointerType }) => {
              isStrayTap.current = pointerType === "touch" && performance.now() - placedAtMs < settledAfterMs;
            }}
            onClick={({ detail: clicks }) =>
              clicks < 2 && !(clicks > 0 && isStrayTap.current) && acknowledge()
            }
          >
            Acknowledge
          </button>
        )}
      </div>
      {acknowledged && (
        <p className="acknowledged">
          Acknowledged by {acknowledged.by} at {clockTime(acknowledged.time)}. {acknowledged.note}
        </p>
      )}
      {acknowledged && note && note !== acknowledged.note && (
        <p className="warning">
          {acknowledged.by} acknowledged it first. Your note: “{note}”
        </p>
      )}
      {!acknowledged && attempt?.failure && <p className="warning">Not confirmed: {attempt.failure}</p>}
    </article>
  );
}
