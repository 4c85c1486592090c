import { useEffect, useState } from "react";
import type { ArchivedEstimate, Completeness, ReadingTrend } from "../data/answers";
import { readEstimates } from "../data/archive";
import { angleBetween } from "../data/derived";
import { gateways, type Parameters } from "../data/gateways";
import type { Picture, Subject } from "../data/grid";
import { useAnswer } from "../data/useAnswer";
import { amount, isoTime, whole } from "../data/words";
import { Chart, type Point } from "./Chart";
import { Choice, Facts } from "./common";

const spansMs = { "1 min": 60_000, "10 min": 600_000, "1 h": 3_600_000 };
const pointCount = 60;
const readingsRefreshMs = 10_000;

interface Props {
  picture: Picture;
  subject: Subject;
  row: number;
  framesPerSecond: number;
}

export function Trends(props: Props) {
  const [span, setSpan] = useState<keyof typeof spansMs>("1 min");
  const Charts = props.subject.kind === "station" ? ReadingCharts : EstimateCharts;
  return (
    <>
      <h3>
        Trends <Choice options={Object.keys(spansMs) as (typeof span)[]} chosen={span} choose={setSpan} />
      </h3>
      <Charts key={span} {...props} spanMs={spansMs[span]} />
    </>
  );
}

type Values = (number | undefined)[];

interface Sample {
  timeMs: number;
  values: Values;
}

/** It says nothing of what needs another cell. */
const isOneCellsCorrection = ({ version, cells }: ArchivedEstimate) => version > 1 && cells !== undefined;

/** The quantities of a bus or line, and how to read them from the archive and from a picture. */
interface Quantities {
  titles: string[];
  parameters: Parameters;
  /** `earlier` are those of the same timestamp's earlier versions. */
  archived(record: ArchivedEstimate, earlier: Values): Values;
  current(): number[];
}

function busQuantities({ picture, row }: Props): Quantities {
  const { buses, branchesAtBus, farEnd } = picture.grid;
  const bus = buses.number[row];
  const neighbourRow = branchesAtBus[row].length > 0 ? farEnd(branchesAtBus[row][0], row) : row;
  const neighbour = buses.number[neighbourRow];
  const crossesCells = picture.grid.cellOf(row) !== picture.grid.cellOf(neighbourRow);
  return {
    titles: ["Voltage, pu", `Angle less that of bus ${neighbour}, degrees`],
    parameters: { buses: bus, angles: `${neighbour},${bus}` },
    archived: (record, earlier) => {
      if (isOneCellsCorrection(record) && record.buses.length === 0) return earlier;
      const lacksNeighbour = isOneCellsCorrection(record) && crossesCells;
      return [record.buses[0]?.vm, lacksNeighbour ? earlier[1] : record.angles?.[0].degrees];
    },
    current: () => [picture.estimate.buses.vm[row], angleBetween(picture, bus, neighbour).degrees],
  };
}

function lineQuantities({ picture: { grid, estimate }, subject, row }: Props): Quantities {
  return {
    titles: ["MW", "Mvar"],
    parameters: { buses: grid.buses.number[grid.branches.from[row]], flows: true },
    archived: (record, earlier) => {
      if (isOneCellsCorrection(record) && record.buses.length === 0) return earlier;
      const flow = record.flows?.find(
        ({ bus, to_bus, circuit }) => `${bus}-${to_bus}/${circuit}` === subject.key,
      );
      return [flow?.mw, flow?.mvar];
    },
    current: () => [estimate.flows.mw[row], estimate.flows.mvar[row]],
  };
}

/** From the archive up to when it opened, and from the pictures that pass after that. */
function EstimateCharts(props: Props & { spanMs: number }) {
  const { picture, subject, spanMs, framesPerSecond } = props;
  const quantities = (subject.kind === "bus" ? busQuantities : lineQuantities)(props);
  const toMs = picture.estimate.timeMs;
  const stepMs = spanMs / pointCount;
  const stepOf = (timeMs: number) => Math.round(timeMs / stepMs);

  const { answer, failure } = useAnswer("", async (signal) => {
    const span = {
      from: isoTime(toMs - spanMs),
      to: isoTime(toMs),
      every: (stepMs / 1000) * framesPerSecond,
    };
    const parameters = { ...span, ...quantities.parameters, measurements: false };
    const { body: text, doubt } = await readEstimates(parameters, signal, (response) => response.text());
    const samples = new Map<number, Sample>();
    for (const line of text.split("\n").filter(Boolean)) {
      const record: ArchivedEstimate = JSON.parse(line);
      const timeMs = Date.parse(record.time);
      const values = quantities.archived(record, samples.get(stepOf(timeMs))?.values ?? []);
      samples.set(stepOf(timeMs), { timeMs, values });
    }
    return { samples, doubt };
  });
  const [passed, setPassed] = useState(new Map<number, Sample>());
  useEffect(() => {
    const sample = { timeMs: toMs, values: quantities.current() };
    setPassed((before) => new Map([...before].slice(-pointCount)).set(stepOf(toMs), sample));
  }, [picture]);

  const steps = Array.from({ length: pointCount + 1 }, (_, position) => stepOf(toMs) - pointCount + position);
  const problem = failure ?? answer?.doubt;
  return (
    <>
      {problem && <p className="warning">The archive: {problem}</p>}
      {quantities.titles.map((title, column) => (
        <Chart
          key={title}
          title={title}
          points={steps.map((step): Point => {
            const sample = passed.get(step) ?? answer?.samples.get(step);
            return [sample?.timeMs ?? step * stepMs, sample?.values[column] ?? NaN];
          })}
          fromMs={steps[0] * stepMs}
          toMs={toMs}
        />
      ))}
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
  const [doubt] = [...trend.doubts, ...doubts];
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
        .map(({ channel, mean }) => (
          <Chart
            key={channel}
            title={channel ? `${channel} as measured, pu` : "Frequency as measured, Hz"}
            points={mean.map((value, position): Point => [
              fromMs + 1000 * position * trend.step_s,
              value ?? NaN,
            ])}
            fromMs={fromMs}
            toMs={fromMs + spanMs}
          />
        ))}
    </>
  );
}
