import { memo } from "react";
import { amendAddress, goTo } from "../data/address";
import type { Topology } from "../data/answers";
import { gateways } from "../data/gateways";
import { madeUpNumberLeast } from "../data/grid";
import { useAnswer } from "../data/useAnswer";
import { counted } from "../data/words";
import { Diagram, stateOf } from "../switches/Diagram";

export const topologyRefreshMs = 2000;
const rowsMax = 300;

const shortTime = (time: string) => time.slice(0, 19).replace("T", " ");

/** For every view, since all estimates then rest on old switch positions. */
export function StaleFeedAlert({ topology }: { topology?: Topology }) {
  if (!topology?.feed?.stale) return null;
  return (
    <p id="stale-feed" role="alert" className="strip caution">
      SCADA was last heard at {shortTime(topology.feed.heard)} UTC, through{" "}
      {topology.feed.stale_feeders.join(" and ")}. Switches may have moved since.{" "}
      <button onClick={() => goTo("switches")}>Switches</button>
    </p>
  );
}

export const SwitchesView = memo(function SwitchesView(props: {
  substation: string;
  answer?: Topology;
  failure?: string;
}) {
  const { substation, answer: whole, failure } = props;
  if (!whole)
    return <p className="message">{failure ? `The switches are unknown: ${failure}.` : "Asking…"}</p>;
  const { feed, substations, disagreements } = whole;
  return (
    <>
      <div className="health" id="switches">
        <div className="actions">
          {substations.length > 0 && (
            <select
              aria-label="Substation"
              value={substation}
              onChange={(event) => amendAddress({ switches: [event.target.value] })}
            >
              <option value="">All substations</option>
              {[...new Set(substations)].sort().map((name) => (
                <option key={name} value={name}>
                  {name}
                </option>
              ))}
            </select>
          )}
          <span id="feed" className={feed?.stale ? "warning" : "quiet"}>
            {feed
              ? `The SCADA feed is ${feed.stale ? "stale" : "live"}.`
              : "No SCADA feed has reported to this site."}
          </span>
        </div>
        {!!whole.missing_cells?.length && (
          <p className="warning">
            Nothing is known of the points of cell {whole.missing_cells.join(", ")}, which has no estimates.
          </p>
        )}
        {substation ? (
          <Substation name={substation} />
        ) : (
          <>
            <h3>Not as the model has them: {counted(whole.points.length, "point")}</h3>
            <Points points={whole.points} />
          </>
        )}
      </div>
      <aside id="disagreements">
        <h2>Where SCADA and the readings disagree</h2>
        {disagreements.length === 0 && <p className="quiet">Nowhere that the stations can see.</p>}
        <ul className="findings">
          {disagreements.slice(0, rowsMax).map((one, place) => (
            <li key={place} className="flagged">
              {one.kind !== "bus" && one.kind}{" "}
              {Number(/\d+$/.exec(one.name)) >= madeUpNumberLeast && one.bus_name
                ? `bus ${one.bus_name}`
                : one.name}{" "}
              <SubstationLink name={one.substation} />
              <p>
                Reported: {one.reported}. Readings:{" "}
                {one.readings === "model mismatch" ? "they don't fit that" : one.readings}.
              </p>
            </li>
          ))}
          {disagreements.length > rowsMax && <li>and {disagreements.length - rowsMax} more</li>}
        </ul>
      </aside>
    </>
  );
});

function SubstationLink({ name }: { name?: string | null }) {
  return name ? (
    <button className="link" onClick={() => amendAddress({ switches: [name] })}>
      {name}
    </button>
  ) : null;
}

function Substation({ name }: { name: string }) {
  const { answer, failure } = useAnswer(
    name,
    (signal) => gateways.get<Topology>("topology", { substation: name }, signal),
    topologyRefreshMs,
  );
  if (!answer) return <p className="message">{failure ?? "Asking…"}</p>;
  return (
    <>
      <Diagram nodes={answer.nodes ?? []} points={answer.points} />
      <p className="quiet">
        ■ is a closed breaker and □ an open one, and ▼ a line or transformer. Amber and ? mark a report that
        is doubtful or invalid. Grey is part of no bus.
      </p>
      <Points points={answer.points} />
    </>
  );
}

function Points({ points }: Pick<Topology, "points">) {
  if (points.length === 0) return null;
  return (
    <table id="points">
      <thead>
        <tr>
          {["Name", "Kind", "Substation", "State", "Source", "Quality", "Reported, UTC"].map((title) => (
            <td key={title}>{title}</td>
          ))}
        </tr>
      </thead>
      <tbody>
        {points.slice(0, rowsMax).map((point, place) => (
          <tr key={place} className={point.quality === "good" ? "" : "warning"}>
            <td title={point.id}>{point.name || point.id}</td>
            <td>{point.type ?? point.kind}</td>
            <td>
              <SubstationLink name={point.substation} />
            </td>
            <td>{stateOf(point)}</td>
            <td>{point.source === "scada" ? "SCADA" : point.source}</td>
            <td>{point.quality}</td>
            <td>{point.time && shortTime(point.time)}</td>
          </tr>
        ))}
        {points.length > rowsMax && (
          <tr>
            <td>and {points.length - rowsMax} more</td>
          </tr>
        )}
      </tbody>
    </table>
  );
}
