import { Fragment, useContext, useRef, useState } from "react";
import { goTo } from "../data/address";
import type { Incident } from "../data/answers";
import { gateways, messageOf, Refused } from "../data/gateways";
import type { Grid } from "../data/grid";
import { clockTime, counted, explainReason } from "../data/words";
import type { Callout } from "../map/paint";
import { Navigation, NoteField, SubjectLink } from "./common";

const shownAtFirst = 4;
const openShownMax = 12;
const namesMax = 3;
const reasonsMax = 2;
const holdMs = 3000;

const isGrave = ({ kind }: Incident) => kind === "likely attack" || kind === "concentrator";

const urgency = (incident: Incident) =>
  4 * Number(incident.open) +
  2 * Number(!incident.acknowledged) +
  Number((incident.open || !incident.acknowledged) && isGrave(incident));

/** An incident's id changes as it grows, and a sensor's can turn into an attack. Two may share a start. */
function keysOf(incidents: Incident[]) {
  const counts = new Map<string, number>();
  return new Map(
    incidents.map((incident) => {
      const key = incident.id.slice(0, incident.id.indexOf(":")) + incident.start;
      counts.set(key, (counts.get(key) ?? 0) + 1);
      return [incident, `${key} ${counts.get(key)}`];
    }),
  );
}

/** What the operator has typed or sent. It outlasts its card, which goes with any failed poll. */
interface Draft {
  title: string;
  note: string;
  /** Of the incident as it was then: once it has grown, it can be acknowledged again. */
  attempt?: { id: string; failure?: string };
}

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

/** For the views that don't list incidents. */
export function IncidentAlert({ incidents = [] }: { incidents?: Incident[] }) {
  const fresh = incidents
    .filter(({ open, acknowledged }) => open && !acknowledged)
    .sort((one, other) => urgency(other) - urgency(one));
  if (fresh.length === 0) return null;
  return (
    <p id="alert" role="alert" className={`strip ${fresh.some(isGrave) ? "alarm" : "caution"}`}>
      Going on now, and not acknowledged:{" "}
      {some(fresh.map(({ kind, start }) => `${kind} since ${clockTime(start)}`))}.{" "}
      <button onClick={() => goTo("live")}>Show live</button>
    </p>
  );
}

export function Incidents(props: {
  grid: Grid;
  answer?: Incident[];
  failure?: string;
  mayAcknowledge: boolean;
}) {
  const { grid, answer, failure, mayAcknowledge } = props;
  const [showAll, setShowAll] = useState(false);
  const [drafts, setDrafts] = useState<Record<string, Draft | undefined>>({});
  const keys = keysOf(answer ?? []);
  const keyOf = (incident: Incident) => keys.get(incident)!;
  const incidents = [...(answer ?? [])].sort((one, other) => urgency(other) - urgency(one));
  const going = incidents.filter(({ open }) => open).length;
  // Cards keep their places for a moment after a click or an acknowledgement, however slow, so that the
  // next click lands where it was aimed.
  const held = useRef({ untilMs: 0, keys: [] as string[], shown: 0, acknowledged: Infinity }).current;
  const hold = () => (held.untilMs = performance.now() + holdMs);
  if (answer) {
    const acknowledged = answer.filter((incident) => incident.acknowledged).length;
    if (acknowledged > held.acknowledged) hold();
    held.acknowledged = acknowledged;
  }
  if (performance.now() < held.untilMs) {
    const place = (incident: Incident) => held.keys.indexOf(keyOf(incident)) + 1 || held.keys.length + 1;
    incidents.sort((one, other) => place(one) - place(other));
  } else {
    held.keys = incidents.map(keyOf);
    held.shown = Math.max(shownAtFirst, Math.min(going, openShownMax));
  }
  const { shown } = held;
  const cards = incidents.slice(0, showAll ? undefined : shown);
  const setDraft = (key: string, draft?: Draft) => setDrafts((before) => ({ ...before, [key]: draft }));
  const isUnsaved = ({ note, attempt }: Draft) => (attempt ? attempt.failure : note);
  return (
    <section id="incidents" onClickCapture={hold}>
      <h2>Incidents {answer && <small>{going} going on</small>}</h2>
      {failure && <p className="warning">Unknown: {failure}</p>}
      {answer?.length === 0 && <p className="quiet">None.</p>}
      {cards.map((incident) => (
        <Card
          key={keyOf(incident)}
          {...{ grid, incident, mayAcknowledge }}
          draft={drafts[keyOf(incident)]}
          setDraft={(draft) => setDraft(keyOf(incident), draft)}
        />
      ))}
      {Object.entries(drafts).map(
        ([key, draft]) =>
          draft &&
          isUnsaved(draft) &&
          !cards.some((incident) => keyOf(incident) === key) && (
            <p key={key} className="warning">
              {draft.title}: {draft.attempt?.failure ?? "Not sent"}.{" "}
              {draft.note && `Your note: “${draft.note}” `}
              <button className="link" onClick={() => setDraft(key)}>
                Dismiss
              </button>
            </p>
          ),
      )}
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
  draft,
  setDraft,
}: {
  grid: Grid;
  incident: Incident;
  mayAcknowledge: boolean;
  draft?: Draft;
  setDraft: (draft: Draft) => void;
}) {
  const { attend, goBack } = useContext(Navigation);
  const [allReasons, setAllReasons] = useState(false);
  const [listing, setListing] = useState(false);
  const { note = "", attempt } = draft ?? {};
  const title = `${incident.kind} since ${clockTime(incident.start)}`;
  const setNote = (typed: string) => setDraft({ title, note: typed });
  const setAttempt = (made: Draft["attempt"]) => setDraft({ title, note, attempt: made });
  const { acknowledged, areas, stations, others } = incident;
  const show = () => attend({ subjects: subjectsOf(grid, incident), closeUp: true });
  const { id } = incident;
  const failure = !acknowledged && attempt?.id === id && attempt.failure;
  const sent = attempt?.id === id && !attempt.failure;
  const acknowledge = () => {
    setAttempt({ id });
    gateways.change({ action: "acknowledge", incident: id, note }).catch((error) => {
      const refused = error instanceof Refused && error.status !== 504;
      setAttempt({
        id,
        failure: `${refused ? "Not acknowledged" : "Not confirmed, and may still take effect"}: ${messageOf(error)}`,
      });
    });
  };
  const inWords = (name: string) => {
    const subject = grid.subjectNamed({ station: 0, name });
    return subject ? grid.title(subject) : name;
  };
  const place = [
    areas.length > 0 && `${areas.length === 1 ? "Area" : "Areas"} ${some(areas)}`,
    stations.length === 1 && <SubjectLink grid={grid} subject={{ kind: "station", key: stations[0] }} />,
    stations.length > 1 && (
      <button className="link" aria-expanded={listing} onClick={() => setListing(!listing)}>
        {counted(stations.length, "station")}
      </button>
    ),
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
            <span>
              {part}
              {position < parts.length - 1 && " ·"}
            </span>{" "}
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
      <div className="actions">
        <button onClick={show}>Show</button>
        <button onClick={() => goBack(Date.parse(incident.start))}>Start</button>
        {mayAcknowledge && !acknowledged && (
          <>
            <NoteField {...{ note, setNote }} send={sent ? undefined : acknowledge} />
            <button disabled={sent} onClick={({ detail: clicks }) => clicks < 2 && acknowledge()}>
              Acknowledge
            </button>
          </>
        )}
      </div>
      {acknowledged && (
        <p className="acknowledged">
          Acknowledged by {acknowledged.by} at {clockTime(acknowledged.time)}. {acknowledged.note}
        </p>
      )}
      {acknowledged && note && note !== acknowledged.note && (
        <p className="warning">
          {acknowledged.by} acknowledged it first. Your note
          {attempt && !attempt.failure ? "" : " was not sent"}: “{note}”{" "}
          <button className="link" onClick={() => setNote("")}>
            Dismiss
          </button>
        </p>
      )}
      {failure && <p className="warning">{failure}</p>}
      {listing && stations.length > 1 && (
        <ul className="findings members">
          {stations.map((key) => (
            <li key={key}>
              <SubjectLink grid={grid} subject={{ kind: "station", key }} />
            </li>
          ))}
        </ul>
      )}
    </article>
  );
}
