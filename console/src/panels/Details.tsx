import { useContext } from "react";
import { lostCellAt } from "../data/cells";
import { loadingOf } from "../data/derived";
import { isOut, Status, statusOf, widen } from "../data/feed";
import type { Picture, Subject } from "../data/grid";
import { amount, explain, statusMeanings } from "../data/words";
import { Facts, Findings, Navigation, StatusBadge, SubjectLink } from "./common";
import { Trends } from "./Trends";

interface Part {
  picture: Picture;
  row: number;
}

export function Details(props: { picture: Picture; subject: Subject; framesPerSecond: number }) {
  const { attend } = useContext(Navigation);
  const { picture, subject } = props;
  const row = picture.grid.rowOf(subject);
  const Body = { bus: Bus, line: Line, station: Station }[subject.kind];
  return (
    <section id="details">
      <h2>
        <span>{picture.grid.title(subject)}</span>
        <button onClick={() => attend({ subjects: [], closeUp: false })}>Close</button>
      </h2>
      {row === undefined ? (
        <p>It is not in this model.</p>
      ) : (
        <>
          <Body picture={picture} row={row} />
          <Trends key={subject.kind + subject.key} {...props} row={row} />
        </>
      )}
    </section>
  );
}

function Bus({ picture, row }: Part) {
  const { grid, estimate } = picture;
  const { status, vm, va, sigma, bound, looseBound } = estimate.buses;
  const loosePu = widen(looseBound[row]);
  const lost = lostCellAt(picture, row);
  if (lost)
    return (
      <p className="warning">
        It is in cell {lost.cell}, which has no estimate: {lost.skipReason}.
      </p>
    );
  const branches = grid.branchesAtBus[row];
  // The feed has each branch's power at its from end, which differs from the other's by the losses.
  const flowAt = (branch: number) => {
    const isFromEnd = grid.branches.from[branch] === row;
    const mw = (isFromEnd ? 1 : -1) * estimate.flows.mw[branch];
    return amount(Math.abs(mw), 1, ` MW ${mw < 0 ? "in" : "out"}${isFromEnd ? "" : ", at the far end"}`);
  };
  const seeing = new Set([
    ...grid.channelsAtBus[row],
    ...branches.flatMap((branch) => grid.channelsOnBranch[branch]),
  ]);
  return (
    <>
      <p>
        <StatusBadge status={statusOf(status[row])} />{" "}
        {isOut(status[row]) ? "It is cut off from every source." : statusMeanings[statusOf(status[row])]}
      </p>
      <Facts
        facts={{
          Voltage: amount(vm[row], 4, " pu"),
          Angle: amount(va[row], 2, "°"),
          Base: grid.buses.kv[row] ? `${grid.buses.kv[row]} kV` : "unknown",
          Sigma: amount(widen(sigma[row]), 4, " pu"),
          ...(Number.isNaN(loosePu)
            ? { Bound: Number.isNaN(widen(bound[row])) ? "none" : amount(widen(bound[row]), 4, " pu") }
            : { "Loose bound": amount(loosePu, 4, " pu") }),
          Area: grid.buses.area[row],
          ...(estimate.cells.length > 0 && { Cell: grid.cellOf(row) }),
        }}
      />
      {!Number.isNaN(loosePu) && (
        <p id="loose-bound" className="quiet">
          Even if every unsigned station lies, the true voltage is within the loose bound of this one,
          provided that every load and generator is within its limits and the network is as modelled. A fault
          breaks those limits while it lasts.
        </p>
      )}
      {statusOf(status[row]) >= Status.unchecked && <NamedNearby picture={picture} row={row} />}
      <Channels picture={picture} channels={[...seeing]} withStation />
      <h3>Branches</h3>
      <table>
        <tbody>
          {branches.map((branch) => (
            <tr key={branch}>
              <td>
                <SubjectLink grid={grid} subject={grid.line(branch)} />
              </td>
              <td className="number">{isOut(estimate.flows.status[branch]) ? "open" : flowAt(branch)}</td>
              <td>
                <StatusBadge status={statusOf(estimate.flows.status[branch])} />
              </td>
            </tr>
          ))}
        </tbody>
      </table>
    </>
  );
}

/** A status can come from measurements some branches away, through zero injections. */
function NamedNearby({ picture: { grid, estimate }, row }: Part) {
  const near = new Set([row]);
  for (let hop = 0; hop < 3; hop++) {
    for (const bus of [...near])
      for (const branch of grid.branchesAtBus[bus]) near.add(grid.farEnd(branch, bus));
  }
  const findings = estimate.findings.filter((finding) => {
    const subject = grid.subjectNamed(finding);
    return subject && grid.busesOf(subject).some((bus) => near.has(bus));
  });
  if (findings.length === 0)
    return <p className="quiet">Nothing within three branches is missing or in doubt.</p>;
  return (
    <>
      <h3>Named within three branches</h3>
      <Findings grid={grid} findings={findings} most={8} />
    </>
  );
}

function Line({ picture, row }: Part) {
  const { grid, estimate } = picture;
  const { status, mw, mvar } = estimate.flows;
  const ends = [grid.branches.from[row], grid.branches.to[row]];
  const isAsItsEnds =
    statusOf(status[row]) <= Math.max(...ends.map((bus) => statusOf(estimate.buses.status[bus])));
  const tap = estimate.taps.get(row);
  const named = estimate.findings.filter(
    ({ subject, name }) => subject === "branch" && name === grid.branchNames[row],
  );
  return (
    <>
      <p>
        <StatusBadge status={statusOf(status[row])} />{" "}
        {isOut(status[row])
          ? "It is open."
          : isAsItsEnds
            ? "Its flow has the worse status of its two ends."
            : "Its flow is less sure than its two ends, as too few currents on it are in use, or the branch itself is in doubt."}
      </p>
      <Facts
        facts={{
          Power: amount(mw[row], 1, " MW"),
          Reactive: amount(mvar[row], 1, " Mvar"),
          Loading: amount(100 * loadingOf(picture, row), 0, "%"),
          From: <SubjectLink grid={grid} subject={grid.bus(grid.branches.from[row])} />,
          To: <SubjectLink grid={grid} subject={grid.bus(grid.branches.to[row])} />,
          Rating: grid.branches.rating_mva[row]
            ? amount(grid.branches.rating_mva[row], 0, " MVA")
            : "unknown",
          ...(tap && {
            "Ratio, estimated": amount(tap.ratio, 3),
            "Ratio in the model": amount(grid.branches.ratio?.[row], 3),
            "Shift, estimated": amount(tap.shiftDeg, 1, "°"),
          }),
        }}
      />
      <Findings grid={grid} findings={named} />
      <Channels picture={picture} channels={grid.channelsOnBranch[row]} withStation />
    </>
  );
}

function Station({ picture, row }: Part) {
  const { grid, estimate } = picture;
  const named = estimate.findings.filter(
    ({ subject, station }) => subject !== "channel" && station === grid.stations.id[row],
  );
  return (
    <>
      <p>
        {grid.stations.signed[row] ? "It signs its frames." : "It doesn't sign its frames."} Its
        concentrators, in order: {grid.stations.concentrators[row].join(", ")}.
      </p>
      <Findings grid={grid} findings={named} />
      <Channels picture={picture} channels={grid.channelsOfStation[row]} />
    </>
  );
}

function Channels(props: { picture: Picture; channels: number[]; withStation?: boolean }) {
  const { grid, estimate } = props.picture;
  const { station, name, bus, branch } = grid.channels;
  return (
    <>
      <h3>Measurements</h3>
      {props.channels.length === 0 && <p className="quiet">No station measures it directly.</p>}
      <ul className="findings">
        {props.channels.map((row) => {
          const named = estimate.findings.filter(
            (finding) =>
              finding.station === grid.stations.id[station[row]] &&
              (finding.subject === "station" ||
                (finding.subject === "channel" && finding.name === name[row])),
          );
          const measured = branch[row] < 0 ? grid.bus(bus[row]) : grid.line(branch[row]);
          const lost = lostCellAt(props.picture, bus[row]);
          return (
            <li key={row} className={named.at(-1)?.verdict ?? (lost ? "missing" : "used")}>
              {name[row]}, {branch[row] < 0 ? "voltage" : "current"} at{" "}
              <SubjectLink grid={grid} subject={props.withStation ? grid.station(station[row]) : measured} />
              {props.withStation && grid.stations.signed[station[row]] && ", signed"}.{" "}
              {named.length > 0 ? (
                <p>{named.map(explain).join(" ")}</p>
              ) : (
                <span className="quiet">
                  {lost ? `Unknown: cell ${lost.cell} has no estimate.` : "Used."}
                </span>
              )}
            </li>
          );
        })}
      </ul>
    </>
  );
}
