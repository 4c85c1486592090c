import type { ModelTables } from "./answers";
import type { Estimate, Finding } from "./feed";
import { gateways } from "./gateways";
import { isoTime } from "./words";

/** Names that outlast a change of model, which rows don't. */
export type Subject =
  { kind: "bus"; key: number } | { kind: "line"; key: string } | { kind: "station"; key: number };

/** An estimate with the model that its rows belong to. */
export interface Picture {
  grid: Grid;
  estimate: Estimate;
  /** By bus, in the picture of a scan state. */
  telemetered?: Uint8Array;
}

export const madeUpNumberLeast = 100_000_000;

const rowsOf = <Key>(keys: Key[]) => new Map(keys.map((key, row) => [key, row]));

function groupRows(groups: number, ...columns: number[][]) {
  const rows = Array.from({ length: groups }, (): number[] => []);
  for (const column of columns) column.forEach((group, row) => rows[group]?.push(row));
  return rows;
}

/** One version of the model, with its look-ups. */
export class Grid {
  readonly buses;
  readonly branches;
  readonly stations;
  readonly channels;
  /** As findings name them: "7-9/1". */
  readonly branchNames: string[];
  readonly branchesAtBus: number[][];
  readonly channelsAtBus: number[][];
  readonly channelsOnBranch: number[][];
  readonly channelsOfStation: number[][];
  /** Those that have a station, and so a frequency. */
  readonly measuredAreas: number[];
  private readonly rows: Record<Subject["kind"], Map<number | string, number>>;

  constructor(readonly tables: ModelTables) {
    const { buses, branches, stations, channels } = tables;
    this.buses = buses;
    this.branches = branches;
    this.stations = stations;
    this.channels = channels;
    this.branchNames = branches.from.map(
      (from, row) => `${buses.number[from]}-${buses.number[branches.to[row]]}/${branches.circuit[row]}`,
    );
    this.rows = { bus: rowsOf(buses.number), line: rowsOf(this.branchNames), station: rowsOf(stations.id) };
    this.branchesAtBus = groupRows(buses.number.length, branches.from, branches.to);
    this.channelsAtBus = groupRows(buses.number.length, channels.bus);
    this.channelsOnBranch = groupRows(branches.from.length, channels.branch);
    this.channelsOfStation = groupRows(stations.id.length, channels.station);
    this.measuredAreas = [
      ...new Set(this.channelsOfStation.flatMap(([first]) => buses.area[channels.bus[first]] ?? [])),
    ];
  }

  rowOf = (subject: Subject) => this.rows[subject.kind].get(subject.key);
  bus = (row: number): Subject => ({ kind: "bus", key: this.buses.number[row] });
  line = (row: number): Subject => ({ kind: "line", key: this.branchNames[row] });
  station = (row: number): Subject => ({ kind: "station", key: this.stations.id[row] });
  cellOf = (bus: number) => this.buses.cell?.[bus] ?? 1;
  farEnd = (branch: number, bus: number) => this.branches.from[branch] + this.branches.to[branch] - bus;

  /** A number that was made from an mRID means nothing to users. */
  private isMadeUp = (row: number) =>
    this.buses.mrid !== undefined && this.buses.number[row] >= madeUpNumberLeast;

  /** Where there is room for only one: the case's own number, or else the name. */
  label(number: number): string {
    const row = this.rowOf({ kind: "bus", key: number }) ?? -1;
    return (this.isMadeUp(row) && this.buses.name[row]) || String(number);
  }

  /** "Bus 7 Ashbank", or in an EMS's model "Bus ASHBANK/A400, 400 kV". */
  title(subject: Subject): string {
    const row = this.rowOf(subject) ?? -1;
    const { name, kv } = this.buses;
    if (subject.kind === "station") return `Station ${subject.key} ${this.stations.name[row] ?? ""}`.trim();
    if (subject.kind === "bus")
      return this.isMadeUp(row) && name[row]
        ? `Bus ${name[row]}, ${kv[row]} kV`
        : `Bus ${subject.key} ${name[row] ?? ""}`.trim();
    const own = this.branches.name?.[row] ?? "";
    const ends = [this.branches.from[row], this.branches.to[row]];
    const levels = [...new Set(ends.map((bus) => kv[bus]))].filter((level) => level > 1);
    const words =
      own && ends.some(this.isMadeUp) ? `${own}, ${levels.join("/")} kV` : `${subject.key} ${own}`;
    return `${this.branches.transformer[row] ? "Transformer" : "Line"} ${words}`.trim();
  }

  nameOf(subject: Subject): string {
    const table = { bus: this.buses, line: this.branches, station: this.stations }[subject.kind];
    return table.name?.[this.rowOf(subject) ?? -1] ?? "";
  }

  /** All that a search should find it by. */
  aliases(subject: Subject): string {
    const row = this.rowOf(subject) ?? -1;
    if (subject.kind === "station") return this.title(subject);
    const mrid = (subject.kind === "bus" ? this.buses : this.branches).mrid?.[row] ?? "";
    const turned = subject.kind === "line" ? subject.key.replace(/^(\d+)-(\d+)/, "$2-$1") : "";
    const level = subject.kind === "bus" ? `${this.buses.kv[row]} kV` : "";
    return [this.title(subject), subject.key, turned, mrid, level].join(" ");
  }

  busesOf(subject: Subject): number[] {
    const row = this.rowOf(subject);
    if (row === undefined) return [];
    if (subject.kind === "line") return [this.branches.from[row], this.branches.to[row]];
    if (subject.kind === "bus") return [row];
    return [...new Set(this.channelsOfStation[row].map((channel) => this.channels.bus[channel]))];
  }

  /** What a finding or an incident names. Nothing for a concentrator. */
  subjectNamed({ station, name }: Pick<Finding, "station" | "name">): Subject | undefined {
    if (station !== 0) return { kind: "station", key: station };
    const bus = /^(?:ZI|bus )(\d+)$/.exec(name);
    if (bus) return { kind: "bus", key: Number(bus[1]) };
    return this.rows.line.has(name) ? { kind: "line", key: name } : undefined;
  }
}

const gridsKept = 3;
const grids = new Map<string, Grid>();

let prefetching: Promise<unknown> | undefined;

/** Loads the present model while the first estimate is on its way. If that fails, pictureOf() asks again. */
export function prefetchGrid(signal: AbortSignal) {
  prefetching ??= gateways.get<ModelTables>("model", { orders: "false" }, signal).then(
    (tables) => grids.set(tables.hash, new Grid(tables)),
    () => {},
  );
}

export async function pictureOf(estimate: Estimate, signal: AbortSignal): Promise<Picture> {
  await prefetching;
  const hash = estimate.model;
  const grid =
    grids.get(hash) ??
    new Grid(await gateways.get<ModelTables>("model", { hash, time: isoTime(estimate.timeMs) }, signal));
  grids.delete(hash);
  grids.set(hash, grid);
  if (grids.size > gridsKept) grids.delete([...grids.keys()][0]);
  return { grid, estimate };
}
