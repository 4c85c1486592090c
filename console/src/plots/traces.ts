import { gateways, messageOf, type Parameters } from "../data/gateways";
import type { Grid, Subject } from "../data/grid";

/**
 * As it stands in the address: "7" is an estimated bus, "12/V7" a channel, "12/FREQ" a frequency, and
 * "@North cut" one of the site's named signals.
 */
export type Signal = string;

export const signalNamed = (name: string): Signal => `@${name}`;
export const isNamed = (signal: Signal) => signal.startsWith("@");

/** In slots, from the first up to but not including the last. */
export type Span = [from: number, until: number];

const firstDoubts = ["missing", "left_out", "late", "unconfirmed", "unobservable", "contested"] as const;
const doubtCounts = [...firstDoubts, "unlisted"] as const;
const valueColumns = ["minimum", "mean", "maximum"] as const;
const countColumns = ["count", ...firstDoubts, "unchecked", "unlisted"] as const;

type Series = {
  signal?: string;
  bus?: number;
  station?: number;
  channel?: string;
  quantity: string;
} & Record<(typeof valueColumns)[number], (number | null)[]> &
  Partial<Record<(typeof countColumns)[number], number[]>>;

/** One quantity of one signal, over equal intervals. */
export type Trace = Series & { signal: Signal; firstSlot: number; step: number };

export interface Plotted {
  traces: Trace[];
  doubts: string[];
}

const pointsMax = 800;
/** With fewer, what the first and last intervals have from outside the span would show. */
const finePointsLeast = 100;

export const units: Record<string, string> = {
  magnitude: "pu",
  angle: "degrees",
  frequency: "Hz",
  power: "MW",
};

/** To the microsecond, as the gateways write it. */
export function timeOfSlot(slot: number, rate: number) {
  const microseconds = Math.round((1e6 * (slot % rate)) / rate);
  const second = new Date(1000 * Math.floor(slot / rate)).toISOString().slice(0, 19);
  return `${second}.${String(microseconds).padStart(6, "0")}Z`;
}

/** A channel's name may itself have a slash. */
export function partsOf(signal: Signal): [id: number, channel: string | undefined] {
  const [id, ...rest] = signal.split("/");
  return [Number(id), rest.length > 0 ? rest.join("/") : undefined];
}

export function titleOf(signal: Signal, grid?: Grid) {
  if (isNamed(signal)) return signal.slice(1);
  const [id, channel] = partsOf(signal);
  if (channel === undefined) return `Bus ${grid?.label(id) ?? id}, estimated`;
  return `Station ${id}, ${channel === "FREQ" ? "frequency" : channel}`;
}

export const signalOfChannel = ({ stations, channels }: Grid, row: number): Signal =>
  `${stations.id[channels.station[row]]}/${channels.name[row]}`;

/** A station's first channel; a line's currents, or if none is measured its two buses. */
export function signalsOf(grid: Grid, subject: Subject): Signal[] {
  const row = grid.rowOf(subject);
  if (row === undefined) return [];
  const channels = {
    bus: [],
    line: grid.channelsOnBranch[row],
    station: grid.channelsOfStation[row]?.slice(0, 1),
  }[subject.kind];
  return channels.length > 0
    ? channels.map((channel) => signalOfChannel(grid, channel))
    : grid.busesOf(subject).map((bus) => String(grid.buses.number[bus]));
}

/** What is amiss in one interval, such as "3 missing, 1 late". */
export const troublesAt = (trace: Trace, point: number) =>
  doubtCounts
    .filter((name) => trace[name]?.[point])
    .map((name) => `${trace[name]![point]} ${name.replace("_", " ")}`)
    .join(", ");

/** One request for each bus and station, so that one which the gateway refuses hides no other. */
export async function readTraces(
  signals: Signal[],
  [from, until]: Span,
  rate: number,
  abort: AbortSignal,
): Promise<Plotted> {
  const parts = signals.filter((signal) => !isNamed(signal)).map(partsOf);
  const buses = parts.filter(([, channel]) => channel === undefined).map(([id]) => id);
  const requests: Parameters[] = buses.map((bus) => ({ buses: bus }));
  for (const signal of signals.filter(isNamed)) requests.push({ signals: signal.slice(1) });
  const measured = parts.filter(([, channel]) => channel !== undefined);
  for (const stations of new Set(measured.map(([id]) => id))) {
    const names = measured.filter(([id]) => id === stations).map(([, channel]) => channel!);
    // A list can't hold a name with a comma.
    requests.push(
      names.some((name) => name.includes(",")) ? { stations } : { stations, channels: names.join() },
    );
  }
  const span = {
    from: timeOfSlot(from, rate),
    to: timeOfSlot(until, rate),
    points: Math.min(pointsMax, until - from),
  };
  const outcomes = await Promise.allSettled(
    requests.map((request) =>
      gateways.get<{ from: string; step_s: number; series: Series[]; doubts: string[] }>(
        "trend",
        { ...span, ...request },
        abort,
      ),
    ),
  );
  const failures = outcomes.flatMap((one) => (one.status === "rejected" ? [one.reason] : []));
  const answers = outcomes.flatMap((one) => (one.status === "fulfilled" ? [one.value] : []));
  if (failures.length > 0 && answers.length === 0) throw failures[0];
  const traces = answers.flatMap((answer) =>
    answer.series.map((series) => ({
      ...series,
      signal:
        series.signal !== undefined
          ? signalNamed(series.signal)
          : series.bus === undefined
            ? `${series.station}/${series.channel || "FREQ"}`
            : String(series.bus),
      firstSlot: Math.round((Date.parse(answer.from) * rate) / 1000),
      step: Math.round(answer.step_s * rate),
    })),
  );
  const tracesOf = (wanted: Signal) => {
    const exact = traces.filter(({ signal }) => signal === wanted);
    const alike = traces.filter(({ signal }) => signal.toLowerCase() === wanted.toLowerCase());
    return exact.length > 0 ? exact : alike.map((trace) => ({ ...trace, signal: wanted }));
  };
  const absent = signals.filter((wanted) => tracesOf(wanted).length === 0);
  const isCoarse = traces.some(({ step }) => step > 1 && step * finePointsLeast > until - from);
  return {
    traces: signals.flatMap(tracesOf),
    doubts: [
      ...failures.map(messageOf),
      ...new Set(answers.flatMap(({ doubts }) => doubts)),
      ...absent.map((signal) => `the archive has nothing of ${signal} in this span`),
      ...(isCoarse ? ["only summaries are left, and their values may be from outside this span"] : []),
    ],
  };
}

/** An apostrophe keeps a spreadsheet from running a name. */
const quoted = (text: string) => `"${text.replace(/^(?=\s*[=+\-@])/, "'").replace(/"/g, '""')}"`;

export function asCsv({ traces, doubts }: Plotted, rate: number) {
  const numbers = [...valueColumns, ...countColumns];
  const header = [
    "time",
    "seconds",
    "bus",
    "station",
    "channel",
    "quantity",
    "unit",
    ...numbers,
    "complete",
    "signal",
  ];
  const rows = traces.flatMap((trace) =>
    trace.mean.map((_, point) => [
      timeOfSlot(trace.firstSlot + point * trace.step, rate),
      Number((trace.step / rate).toFixed(6)),
      ...[trace.bus, trace.station, quoted(trace.channel ?? ""), trace.quantity, units[trace.quantity]],
      ...numbers.map((name) => trace[name]?.[point]),
      doubts.length > 0 ? "no" : "yes",
      isNamed(trace.signal) ? quoted(trace.signal.slice(1)) : "",
    ]),
  );
  return [header, ...rows].map((row) => `${row.join()}\n`).join("");
}
