import { useContext, useEffect, useRef, useState } from "react";
import type { ArchivedEstimate, Completeness, ReadingTrend } from "../data/answers";
import { readEstimates } from "../data/archive";
import { gateways, type Parameters } from "../data/gateways";
import type { Picture, Subject } from "../data/grid";
import { useAnswer } from "../data/useAnswer";
import { amount, isoTime, whole } from "../data/words";
import { Chart, type Point } from "./Chart";
import { Choice, Facts, listOfDoubts, Navigation } from "./common";

const spansMs = { "1 min": 60_000, "10 min": 600_000, "1 h": 3_600_000 };
/** So that a plot has the moment on show, and whatever began at it. */
const plottedAfterMs = 2000;
const pointCount = 60;
/** Each is a whole estimate that the gateway must read. */
const samplesMax = 900;
/** So that a busy gateway answers each in time. */
const samplesInARequest = 100;
const estimatesRefreshMs = 2000;
const readingsRefreshMs = 10_000;

interface Props {
  picture: Picture;
  subject: Subject;
  row: number;
  framesPerSecond: number;
}

export function Trends(props: Props) {
  const [span, setSpan] = useState<keyof typeof spansMs>("1 min");
  const { plot } = useContext(Navigation);
  const { timeMs } = props.picture.estimate;
  const Charts = props.subject.kind === "station" ? ReadingCharts : EstimateCharts;
  return (
    <>
      <h3>
        Trends <Choice options={Object.keys(spansMs) as (typeof span)[]} chosen={span} choose={setSpan} />
      </h3>
      <Charts key={span} {...props} spanMs={spansMs[span]} />
      <button
        className="link"
        onClick={() => plot(props.subject, timeMs - spansMs[span], timeMs + plottedAfterMs)}
      >
        Zoom, compare and download
      </button>
    </>
  );
}

type Values = (number | undefined)[];

/** It says nothing of what needs another cell. */
const isOneCellsCorrection = ({ version, cells }: ArchivedEstimate) => version > 1 && cells !== undefined;

/** The quantities of a bus or line, and how to read them from the archive. */
interface Quantities {
  titles: string[];
  parameters: Parameters;
  /** `earlier` are those of the same timestamp's earlier versions. */
  archived(record: ArchivedEstimate, earlier: Values): Values;
}

function busQuantities({ picture, row }: Props): Quantities {
  const { buses, branchesAtBus, farEnd } = picture.grid;
  const bus = buses.number[row];
  const neighbourRow = branchesAtBus[row].length > 0 ? farEnd(branchesAtBus[row][0], row) : row;
  const neighbour = buses.number[neighbourRow];
  const crossesCells = picture.grid.cellOf(row) !== picture.grid.cellOf(neighbourRow);
  return {
    titles: ["Voltage, pu", `Angle less that of bus ${picture.grid.label(neighbour)}, degrees`],
    parameters: { buses: bus, angles: `${neighbour},${bus}` },
    archived: (record, earlier) => {
      if (isOneCellsCorrection(record) && record.buses.length === 0) return earlier;
      const lacksNeighbour = isOneCellsCorrection(record) && crossesCells;
      return [record.buses[0]?.vm, lacksNeighbour ? earlier[1] : record.angles?.[0].degrees];
    },
  };
}

function lineQuantities({ picture: { grid, estimate }, subject, row }: Props): Quantities {
  return {
    titles: ["MW", "Mvar", ...(estimate.taps.has(row) ? ["Ratio"] : [])],
    parameters: { buses: grid.buses.number[grid.branches.from[row]], flows: true },
    archived: (record, earlier) => {
      if (isOneCellsCorrection(record) && record.buses.length === 0) return earlier;
      const flow = record.flows?.find(
        ({ bus, to_bus, circuit }) => `${bus}-${to_bus}/${circuit}` === subject.key,
      );
      return [flow?.mw, flow?.mvar, flow?.true_ratio ?? flow?.ratio];
    },
  };
}

/**
 * Reads the span from the archive, and then what is added to it. Where it takes only some timestamps, they are
 * unevenly spaced: even ones would show a swing near their own rate as a slow one.
 */
function EstimateCharts(props: Props & { spanMs: number }) {
  const { picture, subject, spanMs, framesPerSecond } = props;
  const quantities = (subject.kind === "bus" ? busQuantities : lineQuantities)(props);
  const stepMs = spanMs / pointCount;
  const every = Math.ceil(((spanMs / 1000) * framesPerSecond) / samplesMax);
  const held = useRef({
    samples: new Map<number, Values>(),
    readToMs: 0,
    toMs: 0,
    doubt: "",
    doubtMs: 0,
  }).current;
  held.toMs = picture.estimate.timeMs;

  const readPart = async (fromMs: number, untilMs: number, signal: AbortSignal) => {
    const span = { from: isoTime(fromMs), to: isoTime(untilMs), every, scatter: true };
    const parameters = { ...span, ...quantities.parameters, measurements: false };
    const { body, doubt } = await readEstimates(parameters, signal, (response) => response.text());
    for (const line of body.split("\n").filter(Boolean)) {
      const record: ArchivedEstimate = JSON.parse(line);
      const timeMs = Date.parse(record.time);
      held.samples.set(timeMs, quantities.archived(record, held.samples.get(timeMs) ?? []));
    }
    if (doubt || held.doubtMs < held.toMs - spanMs) Object.assign(held, { doubt, doubtMs: untilMs });
  };
  const readMore = async (signal: AbortSignal) => {
    const { toMs, readToMs, samples } = held;
    if (toMs === readToMs) return;
    const sampleMs = (1000 * every) / framesPerSecond;
    const partMs = samplesInARequest * sampleMs;
    // The last second's estimates may not have reached the stores at the last reading.
    let fromMs = Math.max(toMs - spanMs, readToMs < toMs ? readToMs - 1000 - sampleMs : 0);
    for (; fromMs < toMs; fromMs += partMs)
      await readPart(fromMs, Math.min(fromMs + partMs + sampleMs, toMs + 1), signal);
    for (const timeMs of samples.keys()) if (timeMs < toMs - spanMs || timeMs > toMs) samples.delete(timeMs);
    held.readToMs = toMs;
  };
  const { failure } = useAnswer("", readMore, estimatesRefreshMs);

  const { toMs } = held;
  const firstStep = Math.ceil((toMs - spanMs) / stepMs);
  const rangesOf = (column: number) => {
    const intervals = Array.from({ length: pointCount }, (): number[] => []);
    for (const [timeMs, values] of held.samples) {
      const value = values[column];
      if (value !== undefined) intervals[Math.floor(timeMs / stepMs) - firstStep]?.push(value);
    }
    return intervals.map((values, step): Point => [
      (firstStep + step) * stepMs,
      Math.min(...values),
      Math.max(...values),
    ]);
  };
  const problem = failure ?? held.doubt;
  const warning = problem && <p className="warning">The archive: {problem}</p>;
  if (Math.abs(toMs - held.readToMs) > spanMs)
    return warning || <p className="quiet">Reading the archive…</p>;
  return (
    <>
      {warning}
      {quantities.titles.map((title, column) => (
        <Chart key={title} title={title} points={rangesOf(column)} fromMs={toMs - spanMs} toMs={toMs} />
      ))}
      <p className="quiet">
        The range of each {stepMs / 1000} s
        {every > 1 && `, from one timestamp in ${every}: a brief event can be missed`}.
      </p>
    </>
  );
}

function ReadingCharts({ picture, subject, spanMs }: Props & { spanMs: number }) {
  const { timeMs } = picture.estimate;
  const [openedMs] = useState(timeMs);
  // The newest frames are still on their way to the stores.
  const toMs = timeMs - ((timeMs - openedMs) % readingsRefreshMs) - 1000;
  const { answer, failure } = useAnswer(isoTime(toMs), (signal) => {
    const span = { from: isoTime(toMs - spanMs), to: isoTime(toMs), stations: subject.key };
    return Promise.all([
      gateways.get<ReadingTrend>("trend", { ...span, points: 2 * pointCount }, signal),
      gateways.get<Completeness>("completeness", span, signal),
    ]);
  });
  const [shown, setShown] = useState(answer);
  useEffect(() => setShown((before) => answer ?? before), [answer]);
  if (failure) return <p className="warning">The archive: {failure}</p>;
  if (!shown) return <p className="quiet">Reading the archive…</p>;
  const [trend, { stations, doubts }] = shown;
  const doubt = listOfDoubts([...trend.doubts, ...doubts]);
  const fromMs = Date.parse(trend.from);
  return (
    <>
      {doubt && <p className="warning">The archive: this may be incomplete: {doubt}</p>}
      {stations.length > 0 && (
        <Facts
          facts={{
            [doubt ? "Frames found" : "Frames saved"]: amount(
              Math.floor((1000 * stations[0].present) / stations[0].due) / 10,
              1,
              "%",
            ),
            Late: whole(stations[0].late),
            "Median delay": amount(stations[0].delay_median_ms, 0, " ms"),
          }}
        />
      )}
      {trend.series
        .filter(({ quantity }) => quantity !== "angle")
        .map(({ channel, minimum, maximum }) => (
          <Chart
            key={channel}
            title={channel ? `${channel} as measured, pu` : "Frequency as measured, Hz"}
            points={minimum.map((least, position): Point => [
              fromMs + 1000 * position * trend.step_s,
              least ?? NaN,
              maximum[position] ?? NaN,
            ])}
            fromMs={fromMs}
            toMs={fromMs + spanMs}
          />
        ))}
    </>
  );
}
