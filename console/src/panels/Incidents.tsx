import { Fragment, useContext, useState } from "react";
import type { Incident } from "../data/answers";
import { gateways, messageOf } from "../data/gateways";
import type { Grid } from "../data/grid";
import { clockTime, counted, explainReason } from "../data/words";
import type { Callout } from "../map/paint";
import { Navigation } from "./common";

const shownAtFirst = 4;
const openShownMax = 12;
const namesMax = 3;
const reasonsMax = 2;

const urgency = ({ open, acknowledged, kind }: Incident) =>
  4 * Number(open) +
  2 * Number(!acknowledged) +
  Number(open && ["likely attack", "concentrator"].includes(kind));

const some = (names: (string | number)[]) =>
  names.slice(0, namesMax).join(", ") +
  (names.length > namesMax ? ` and ${names.length - namesMax} more` : "");

function subjectsOf(grid: Grid, { stations, others }: Incident) {
  const named = [
    ...stations.map((station) => ({ station, name: "" })),
    ...others.map((name) => ({ station: 0, name })),
  ];
  return named.flatMap((one) => grid.subjectNamed(one) ?? []);
}

export function calloutsFor(grid: Grid, incidents: Incident[] = []): Callout[] {
  return incidents
    .filter(({ open }) => open)
    .map((incident) => ({
      text: incident.kind,
      buses: subjectsOf(grid, incident).flatMap((one) => grid.busesOf(one)),
    }));
}

export function Incidents(props: {
  grid: Grid;
  answer?: Incident[];
  failure?: string;
  mayAcknowledge: boolean;
}) {
  const { grid, answer, failure, mayAcknowledge } = props;
  const [showAll, setShowAll] = useState(false);
  const incidents = [...(answer ?? [])].sort((one, other) => urgency(other) - urgency(one));
  const going = incidents.filter(({ open }) => open).length;
  const shown = Math.max(shownAtFirst, Math.min(going, openShownMax));
  return (
    <section id="incidents">
      <h2>Incidents {answer && <small>{going} going on</small>}</h2>
      {failure && <p className="warning">Unknown: {failure}</p>}
      {answer?.length === 0 && <p className="quiet">None.</p>}
      {incidents.slice(0, showAll ? undefined : shown).map((incident) => (
        <Card key={incident.kind + incident.start} {...{ grid, incident, mayAcknowledge }} />
      ))}
      {incidents.length > shown && (
        <button className="link" onClick={() => setShowAll(!showAll)}>
          {showAll ? "Show fewer" : `Show ${incidents.length - shown} more`}
        </button>
      )}
    </section>
  );
}

function Card({
  grid,
  incident,
  mayAcknowledge,
}: {
  grid: Grid;
  incident: Incident;
  mayAcknowledge: boolean;
}) {
  const { attend, goBack } = useContext(Navigation);
  const [allReasons, setAllReasons] = useState(false);
  const [note, setNote] = useState("");
  const [failure, setFailure] = useState("");
  const { acknowledged, areas, stations, others } = incident;
  const show = () => attend({ subjects: subjectsOf(grid, incident), closeUp: true });
  const acknowledge = () =>
    gateways.change({ action: "acknowledge", incident: incident.id, note }).then(
      () => setFailure(""),
      (error) => setFailure(messageOf(error)),
    );
  const inWords = (name: string) => {
    const subject = grid.subjectNamed({ station: 0, name });
    return subject ? grid.title(subject) : name;
  };
  const place = [
    areas.length > 0 && `${areas.length === 1 ? "Area" : "Areas"} ${some(areas)}`,
    stations.length === 1 && grid.title({ kind: "station", key: stations[0] }),
    stations.length > 1 && counted(stations.length, "station"),
    some(others.map(inWords)),
    incident.recovered > 0 && `${incident.recovered} recovered`,
  ];
  return (
    <article className={`incident urgency-${urgency(incident)}`} data-kind={incident.kind}>
      <h3>
        {incident.kind}
        <small>
          {incident.open ? "since" : ""} {clockTime(incident.start)}
          {!incident.open && ` to ${clockTime(incident.last_seen)}`}
        </small>
      </h3>
      <p className="place">
        {place.filter(Boolean).map((part, position, parts) => (
          <Fragment key={position}>
            <span>{position < parts.length - 1 ? `${part} ·` : part}</span>{" "}
          </Fragment>
        ))}
      </p>
      <p className="quiet">
        Evidence:{" "}
        {incident.reasons
          .slice(0, allReasons ? undefined : reasonsMax)
          .map(explainReason)
          .join("; ")}
        .{" "}
        {!allReasons && incident.reasons.length > reasonsMax && (
          <button className="link" onClick={() => setAllReasons(true)}>
            {incident.reasons.length - reasonsMax} more
          </button>
        )}
      </p>
      {acknowledged && (
        <p className="acknowledged">
          Acknowledged by {acknowledged.by} at {clockTime(acknowledged.time)}. {acknowledged.note}
        </p>
      )}
      <div className="actions">
        <button onClick={show}>Show</button>
        <button onClick={() => goBack(Date.parse(incident.start))}>Start</button>
        {mayAcknowledge && !acknowledged && (
          <>
            <input
              placeholder="Note"
              maxLength={200}
              value={note}
              onChange={(event) => setNote(event.target.value)}
            />
            <button onClick={acknowledge}>Acknowledge</button>
          </>
        )}
      </div>
      {failure && <p className="warning">Not acknowledged: {failure}</p>}
    </article>
  );
}
