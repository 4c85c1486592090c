import { type FormEvent, memo, useEffect, useRef, useState } from "react";
import { amendAddress } from "../data/address";
import type { Grid } from "../data/grid";
import type { Live } from "../data/live";
import { readMoment } from "../data/moment";
import { useSignals } from "../data/signals";
import { useAnswer } from "../data/useAnswer";
import { amount, counted, isoTime } from "../data/words";
import { listOfDoubts } from "../panels/common";
import { Plot } from "../plots/Plot";
import {
  asCsv,
  isNamed,
  partsOf,
  type Plotted,
  readTraces,
  type Signal,
  signalNamed,
  signalOfChannel,
  type Span,
  timeOfSlot,
  titleOf,
  type Trace,
  troublesAt,
  units,
} from "../plots/traces";

const spansS = { "30 d": 2_592_000, "7 d": 604_800, "1 d": 86_400, "1 h": 3600, "1 min": 60, "1 s": 1 };
const longestS = 10 * 366 * 86_400;
/** The newest frames are still on their way to the stores. */
const savedWithinS = 1;
/** So that turning the wheel asks only for where it stops. */
const restMs = 120;
const rereadMs = 5000;
const colours = ["#7cc4ff", "#ffab2e", "#3fc9ac", "#ff7ab8", "#b9a2ff", "#e8e46a", "#ff6b5e", "#e6edf4"];
export const signalsMax = colours.length;

const plotTitles = ["Voltage, pu", "Current, pu", "Angle, degrees", "Frequency, Hz", "Power, MW"];

function plotOf({ quantity, signal }: Trace, grid?: Grid) {
  if (quantity === "power") return 4;
  if (quantity !== "magnitude") return quantity === "angle" ? 2 : 3;
  const channel = grid && channelsBeside(grid, signal).find((row) => signalOfChannel(grid, row) === signal);
  return channel !== undefined && grid!.channels.branch[channel] >= 0 ? 1 : 0;
}

/** All those of a measured signal's station. */
function channelsBeside(grid: Grid, signal: Signal) {
  const [key, channel] = partsOf(signal);
  return (channel !== undefined && grid.channelsOfStation[grid.rowOf({ kind: "station", key }) ?? -1]) || [];
}

function download(name: string, text: string) {
  const link = Object.assign(document.createElement("a"), { download: name });
  link.href = URL.createObjectURL(new Blob([text], { type: "text/csv" }));
  link.click();
  URL.revokeObjectURL(link.href);
}

export const PlotsView = memo(function PlotsView(props: {
  fields: URLSearchParams;
  grid?: Grid;
  rate: number;
  feed: Live;
}) {
  const { fields, grid, rate, feed } = props;
  const presentSlot = () => rate * (Math.floor(feed.state.nowMs / 1000) - savedWithinS);
  const [openedSlot] = useState(presentSlot);
  const [pointed, point] = useState<number>();
  const [mistake, setMistake] = useState("");
  useEffect(() => setMistake(""), [fields]);
  const [goes, setGoes] = useState(0);
  const signals = [...new Set(fields.getAll("signal"))].slice(0, signalsMax);
  const withAngles = fields.has("angles");
  const slotOf = (text: string | null) => Math.round((Number(readMoment(text ?? "")) * rate) / 1000);
  const asked: Span = [slotOf(fields.get("from")), slotOf(fields.get("to"))];
  const span: Span = asked[0] < asked[1] ? asked : [openedSlot - 60 * rate, openedSlot];
  const [from, until] = span;
  const [fromText, toText] = span.map((slot) => isoTime((1000 * slot) / rate));

  const show = (next: Span, replaces = false) => {
    setMistake("");
    const times = { from: [timeOfSlot(next[0], rate)], to: [timeOfSlot(next[1], rate)] };
    amendAddress(times, location.hash, replaces);
  };
  const zoom = (factor: number, around = (from + until - 1) / 2, replaces = false) => {
    const length = Math.min(
      Math.max(1, (factor > 1 ? Math.ceil : Math.floor)(factor * (until - from))),
      rate * longestS,
    );
    const first = Math.round(around + 0.5 - (length * (around + 0.5 - from)) / (until - from));
    const end = Math.min(first + length, Math.max(until, presentSlot()));
    show([end - length, end], replaces);
  };
  const pan = (direction: number) => {
    const step = direction * Math.ceil((until - from) / 2);
    show([from + step, until + step]);
  };
  const submit = (event: FormEvent<HTMLFormElement>) => {
    event.preventDefault();
    const texts = [...new FormData(event.currentTarget).values()].map(String);
    const [first, last] = texts.map(slotOf);
    setGoes(goes + 1);
    if (first < last) return show([first, last]);
    const unreadable = texts.map(readMoment).find((moment) => typeof moment === "string");
    setMistake(String(unreadable ?? "The span must end after it begins, by a frame or more."));
  };
  const toggle = (signal: Signal) =>
    amendAddress({
      signal: signals.includes(signal) ? signals.filter((one) => one !== signal) : [...signals, signal],
    });

  // A span is read again for as long as its answer has doubts, and whenever Go is pressed.
  const { answer, failure } = useAnswer(
    JSON.stringify([signals, span, goes]),
    async (abort) => {
      await new Promise((resolve) => setTimeout(resolve, restMs));
      if (abort.aborted) return undefined;
      const isUnfinished = until > presentSlot();
      const plotted = await readTraces(signals, span, rate, abort);
      if (isUnfinished) plotted.doubts.push("the end of this span has yet to be saved");
      return plotted;
    },
    (plotted) => (plotted?.doubts.length ? rereadMs : undefined),
  );
  // Until the answer comes, the last one is shown dimmed on the new axes.
  const last = useRef<Plotted>();
  last.current = failure ? undefined : (answer ?? last.current);
  const traces = (last.current?.traces ?? []).filter(
    ({ signal, quantity }) =>
      signals.includes(signal) && (withAngles || isNamed(signal) || quantity !== "angle"),
  );
  const colourOf = (signal: Signal) => colours[signals.indexOf(signal)];
  const step = answer?.traces.length ? Math.max(...answer.traces.map((trace) => trace.step)) : undefined;

  return (
    <>
      <div className="stage" id="plots" aria-busy={!answer}>
        <div className="toolbar">
          <form key={fromText + toText} className="actions moment" onSubmit={submit}>
            <input name="from" aria-label="From, UTC" defaultValue={fromText} /> to
            <input name="to" aria-label="To, UTC" defaultValue={toText} />
            <button>Go</button>
          </form>
          <div className="choice">
            <button onClick={() => pan(-1)}>Earlier</button>
            <button onClick={() => pan(1)}>Later</button>
            <button onClick={() => zoom(0.25)} disabled={until - from === 1}>
              Zoom in
            </button>
            <button onClick={() => zoom(4)}>Zoom out</button>
          </div>
          <div className="choice">
            {Object.entries(spansS).map(([name, seconds]) => (
              <button
                key={name}
                title={`The last ${name}`}
                onClick={() => show([presentSlot() - rate * seconds, presentSlot()])}
              >
                {name}
              </button>
            ))}
          </div>
          <div className="choice">
            <button
              aria-pressed={withAngles}
              onClick={() => amendAddress({ angles: withAngles ? [] : [""] })}
            >
              Angles
            </button>
            <button
              disabled={!answer || traces.length === 0}
              onClick={() =>
                download(`meridian-${fromText.replace(/[-:]/g, "")}.csv`, asCsv({ ...answer!, traces }, rate))
              }
            >
              Download CSV
            </button>
          </div>
        </div>
        {(mistake || failure) && <p className="strip caution">{mistake || `The archive: ${failure}`}</p>}
        {(fields.has("from") || fields.has("to")) && !(asked[0] < asked[1]) && (
          <p className="strip caution">
            The address needs two whole times in order, so this is the last minute.
          </p>
        )}
        {answer && answer.doubts.length > 0 && (
          <p className="strip caution doubts">This may be incomplete: {listOfDoubts(answer.doubts)}</p>
        )}
        {signals.length === 0 && <p className="message">Find a bus, line or station above to plot it.</p>}
        {plotTitles.map((title, plot) => {
          const own = traces.filter((trace) => plotOf(trace, grid) === plot);
          return (
            own.length > 0 && (
              <Plot
                key={title}
                traces={own}
                {...{ title, span, rate, colourOf, pointed, point, show, zoom }}
              />
            )
          );
        })}
      </div>
      <aside id="signals">
        <h2>Signals</h2>
        {step && (
          <p id="resolution" className="quiet">
            {step === 1
              ? "Each point is one frame."
              : `Each point covers ${counted(step, "timestamp")}, or ${amount(step / rate, step < 10 * rate ? 2 : 0, " s")}. The line is their mean, and the band their range.`}{" "}
            A mark under a plot shows where values are missing or in doubt. Drag or scroll to zoom.
          </p>
        )}
        <p id="pointed">{pointed === undefined ? "\u00a0" : timeOfSlot(pointed, rate)}</p>
        <ul className="findings">
          {signals.map((signal) => (
            <li key={signal} style={{ borderColor: colourOf(signal) }}>
              <h3>
                <span style={{ color: colourOf(signal) }}>{titleOf(signal, grid)}</span>
                <button className="link" onClick={() => toggle(signal)}>
                  Remove
                </button>
              </h3>
              {pointed !== undefined &&
                traces.map(
                  (trace) =>
                    trace.signal === signal && <Readout key={trace.quantity} trace={trace} slot={pointed} />,
                )}
            </li>
          ))}
        </ul>
        {signals.length === signalsMax ? (
          <p className="quiet">Another signal takes the place of the first.</p>
        ) : (
          <>
            {grid && <MoreSignals {...{ grid, signals, toggle }} />}
            <SiteSignals {...{ signals, toggle }} />
          </>
        )}
      </aside>
    </>
  );
});

function Readout({ trace, slot }: { trace: Trace; slot: number }) {
  const point = Math.floor((slot - trace.firstSlot) / trace.step);
  const [least, mean, most] = [trace.minimum, trace.mean, trace.maximum].map((column) => column[point]);
  return (
    <p>
      {amount(mean, 4, ` ${units[trace.quantity]}`)}{" "}
      {trace.step > 1 && mean != null && (
        <small>
          from {amount(least, 4)} to {amount(most, 4)}
        </small>
      )}{" "}
      <span className="warning">{troublesAt(trace, point)}</span>
    </p>
  );
}

function SiteSignals({ signals, toggle }: { signals: Signal[]; toggle: (signal: Signal) => void }) {
  const offered = useSignals().signals.filter(({ name }) => !signals.includes(signalNamed(name)));
  if (offered.length === 0) return null;
  return (
    <>
      <h3>Add a named signal</h3>
      <div className="choice">
        {offered.map(({ name }) => (
          <button key={name} onClick={() => toggle(signalNamed(name))}>
            {name}
          </button>
        ))}
      </div>
    </>
  );
}

function MoreSignals({
  grid,
  signals,
  toggle,
}: {
  grid: Grid;
  signals: Signal[];
  toggle: (signal: Signal) => void;
}) {
  const others = signals.flatMap((signal) => {
    const channels = channelsBeside(grid, signal).map((row) => signalOfChannel(grid, row));
    return channels.length > 0 ? [`${partsOf(signal)[0]}/FREQ`, ...channels] : [];
  });
  const offered = [...new Set(others)].filter((signal) => !signals.includes(signal));
  if (offered.length === 0) return null;
  return (
    <>
      <h3>Add from these stations</h3>
      <div className="choice">
        {offered.map((signal) => (
          <button key={signal} onClick={() => toggle(signal)}>
            {signal}
          </button>
        ))}
      </div>
    </>
  );
}
