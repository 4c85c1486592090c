import { useContext, useState } from "react";
import type { EventBoard, GridEvent } from "../data/answers";
import { gateways, messageOf } from "../data/gateways";
import type { Grid, Picture, Subject } from "../data/grid";
import { clockTime, counted } from "../data/words";
import type { Callout } from "../map/paint";
import { Navigation } from "./common";

export interface Asked {
  answer?: EventBoard;
  failure?: string;
}

const shownAtFirst = 4;
const calloutsMax = 6;
/** The charts show the minute before the moment on show. */
const plottedAfterMs = 40_000;
const savedWithinMs = 2000;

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
    ({ ended, kind, severity }) => !ended && kind !== "line trip" && severity !== "info",
  );
  return (open ?? []).slice(0, calloutsMax).map(({ kind, bus, buses, hz, shape }) =>
    shape
      ? {
          text: `${hz?.toFixed(2)} Hz${bus === undefined ? "" : ", likeliest source"}`,
          buses: rowsOf(bus === undefined ? buses : [bus]),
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
  const acknowledge = (id: string) => {
    const note = (attempt: { failure?: string }) => setAttempts((before) => ({ ...before, [id]: attempt }));
    note({});
    gateways
      .change({ action: "acknowledge", event: id })
      .catch((error) => note({ failure: messageOf(error) }));
  };
  const events = answer?.events ?? [];
  return (
    <section id="events">
      <h2>The grid {answer && <small>{events.filter(({ ended }) => !ended).length} going on</small>}</h2>
      {failure && <p className="warning">Unknown: {failure}</p>}
      {answer && !answer.watching && <p className="warning">No gateway is known to watch the whole grid.</p>}
      {answer && !answer.complete && <p className="warning">This may be incomplete: {answer.doubts[0]}.</p>}
      {answer?.events.length === 0 && <p className="quiet">No event was told in the last day.</p>}
      {events.slice(0, showAll ? undefined : shownAtFirst).map((event) => (
        <Card
          key={event.id}
          {...{ picture, event }}
          attempt={attempts[event.id]}
          acknowledge={mayAcknowledge ? () => acknowledge(event.id) : undefined}
        />
      ))}
      {showAll && answer && answer.more > 0 && (
        <p className="quiet">{answer.more} more are not listed here.</p>
      )}
      {events.length > shownAtFirst && (
        <button className="link" onClick={() => setShowAll(!showAll)}>
          {showAll ? "Fewer events" : counted(events.length - shownAtFirst, "more event")}
        </button>
      )}
    </section>
  );
}

function Card(props: {
  picture: Picture;
  event: GridEvent;
  attempt?: { failure?: string };
  acknowledge?: () => void;
}) {
  const { picture, event, attempt, acknowledge } = props;
  const { attend, goBack } = useContext(Navigation);
  const { acknowledged, ended } = event;
  const plot = () => {
    const line = event.branch && picture.grid.subjectNamed({ station: 0, name: event.branch });
    attend({ subjects: line ? [line] : busesOf([event.bus ?? event.buses[0]]), closeUp: true });
    goBack(Math.min(Date.parse(event.time) + plottedAfterMs, picture.estimate.timeMs - savedWithinMs));
  };
  const places = event.sources?.map(({ bus }) => bus) ?? [...new Set([event.bus ?? [], event.buses].flat())];
  return (
    <article className={`event ${ended ? "" : `open-${event.severity}`}`} data-event={event.kind}>
      <h3>
        {event.limit ?? event.kind}
        <small>
          {event.severity},{" "}
          {ended ? `${clockTime(event.time)} to ${clockTime(ended)}` : `since ${clockTime(event.time)}`}
        </small>
      </h3>
      <p>{event.text}</p>
      <p className={event.status === "contradicted" ? "warning" : "quiet"}>{evidence[event.status]}</p>
      {!ended && event.input !== "good" && <p className="warning">Its input is {event.input}.</p>}
      <div className="actions">
        <button onClick={() => attend({ subjects: busesOf(places), closeUp: true })}>Locate</button>
        <button onClick={plot}>Plots</button>
        {acknowledge && !acknowledged && (
          <button
            disabled={attempt && !attempt.failure}
            onClick={({ detail: clicks }) => clicks < 2 && acknowledge()}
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
      {!acknowledged && attempt?.failure && <p className="warning">Not confirmed: {attempt.failure}</p>}
    </article>
  );
}
