// On a site of several cells each has estimates of its own.

import { type Estimate, type Frequency, Status, statusOf } from "./feed";
import type { Picture } from "./grid";
import { statuses } from "./words";

/** The cells that have no estimate at this timestamp, with their buses' rows. */
export const lostCells = ({ grid, estimate }: Picture) =>
  estimate.cells
    .filter(({ version }) => version === 0)
    .map((lost) => ({
      ...lost,
      buses: grid.buses.number.flatMap((_, row) => (grid.cellOf(row) === lost.cell ? row : [])),
    }));

/** The cell of the bus in that row, if it has no estimate at this timestamp. */
export const lostCellAt = ({ grid, estimate }: Picture, row: number) =>
  estimate.cells.find(({ cell, version }) => cell === grid.cellOf(row) && version === 0);

/** As `disagree` in wire/estimate_record.cpp. */
const disagree = (one: Frequency, other: Frequency) =>
  Math.abs(one.hz - other.hz) > 0.1 || Math.abs(one.hzPerS - other.hzPerS) > 1;

/** The whole grid's picture with one cell's correction in its place. */
export function withCorrection({ grid, estimate: before }: Picture, correction: Estimate): Picture {
  const [corrected] = correction.cells;
  const inCell = (bus: number) => grid.cellOf(bus) === corrected.cell;
  const { buses, flows }: Estimate = structuredClone(before);
  correction.busNumbers.forEach((key, position) => {
    const row = grid.rowOf({ kind: "bus", key })!;
    for (const column of Object.keys(buses) as (keyof typeof buses)[])
      buses[column][row] = correction.buses[column][position];
  });
  grid.branches.from.forEach((from, row) => {
    if (!inCell(from)) return;
    for (const column of Object.keys(flows) as (keyof typeof flows)[])
      flows[column][row] = correction.flows[column][row];
    flows.status[row] += Math.max(
      0,
      statusOf(buses.status[grid.branches.to[row]]) - statusOf(flows.status[row]),
    );
  });
  const keyOf = ({ subject, station, name }: Estimate["findings"][number]) => [subject, station, name].join();
  const namedAgain = new Set(correction.findings.map(keyOf));
  const elsewhere = before.findings.filter((finding) => {
    const subject = grid.subjectNamed(finding);
    return !namedAgain.has(keyOf(finding)) && !(subject && grid.busesOf(subject).some(inCell));
  });
  const areas = new Set(correction.frequencies.map(({ area }) => area));
  // What the other cells say of an area is known only from the picture before, so its doubt stands.
  const shared = new Set(grid.buses.area.filter((_, row) => !inCell(row)));
  const heldAgainstOthers = (own: Frequency): Frequency => {
    const joined = before.frequencies.find(({ area }) => area === own.area && shared.has(area));
    const isInDoubt = joined && (joined.status === Status.contested || disagree(own, joined));
    return isInDoubt && own.status < Status.contested ? { ...own, status: Status.contested } : own;
  };
  const islandsElsewhere = before.islands.filter(
    ({ buses: [key] }) => key !== undefined && !inCell(grid.rowOf({ kind: "bus", key })!),
  );
  // Each record counts its sections afresh.
  const lastEnd = Math.max(0, ...[...before.movedEnds.values()].flat());
  const busCount = grid.buses.number.length;
  const renumbered = (end: number) => (end < busCount ? end : end + Math.max(0, lastEnd + 1 - busCount));
  const isIn = (area: number) => (part: Frequency) => part.area === area;
  const cells = before.cells.map((one) => (one.cell === corrected.cell ? corrected : one));
  const estimated = new Set(cells.flatMap(({ cell, version }) => (version > 0 ? cell : [])));
  const count = (status: Status) =>
    buses.status.filter((byte, row) => statusOf(byte) === status && estimated.has(grid.cellOf(row))).length;
  return {
    grid,
    estimate: {
      ...correction,
      ...{ buses, flows, cells, busNumbers: before.busNumbers, counts: statuses.map(count) },
      findings: [...correction.findings, ...elsewhere],
      taps: new Map([...before.taps, ...correction.taps]),
      movedEnds: new Map([
        ...[...before.movedEnds].filter(([branch]) => !inCell(grid.branches.from[branch])),
        ...[...correction.movedEnds].map(([branch, ends]) => [branch, ends.map(renumbered)] as const),
      ]),
      couplers: [
        ...before.couplers.filter(({ ends }) => !ends.some(inCell)),
        ...correction.couplers.filter(({ ends }) => ends.some(inCell)),
      ],
      islands: [
        ...islandsElsewhere,
        ...before.islands.filter(
          ({ area, buses }) =>
            buses.length === 0 && islandsElsewhere.some(isIn(area)) && !correction.islands.some(isIn(area)),
        ),
        ...correction.islands,
      ],
      frequencies: [
        ...before.frequencies.filter(({ area }) => !areas.has(area)),
        ...correction.frequencies.map(heldAgainstOthers),
      ].sort((one, other) => one.area - other.area),
    },
  };
}
