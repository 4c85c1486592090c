import { scaleLinear, scaleUtc } from "d3-scale";
import { type PointerEvent, useEffect, useRef, useState, type WheelEvent } from "react";
import { extentOf } from "../map/layout";
import { type Signal, type Span, type Trace, troublesAt } from "./traces";

const [left, right, top, axisHeight, markHeight] = [72, 44, 8, 22, 5];
const pixelsPerTick = 150;
/** Fewer intervals than this are each shown as a dot. */
const dotsMax = 120;
const dotReach = 4;
/** Notches of the wheel that follow each other are one step in the browser's history. */
const oneScrollWithinMs = 2000;

interface Props {
  title: string;
  traces: Trace[];
  span: Span;
  rate: number;
  colourOf: (signal: Signal) => string;
  /** The slot under the pointer, in any plot. */
  pointed?: number;
  point: (slot?: number) => void;
  show: (span: Span) => void;
  zoom: (factor: number, aroundSlot: number, replaces: boolean) => void;
}

/** Lines are drawn through neither a gap nor an angle's wrap. */
function runsOf({ mean, quantity }: Trace) {
  const runs: number[][] = [];
  mean.forEach((value, point) => {
    if (value === null) return;
    const before = mean[point - 1];
    if (before == null || (quantity === "angle" && Math.abs(value - before) > 180)) runs.push([]);
    runs.at(-1)!.push(point);
  });
  return runs;
}

function tickLabel(time: Date, spanS: number) {
  const text = time.toISOString();
  if (text.endsWith("00:00:00.000Z")) return text.slice(0, 10);
  return text.slice(11, spanS < 15 ? 23 : spanS < 900 ? 19 : 16);
}

/** Each trace is a line through its intervals' means, in a band from their least values to their greatest. */
export function Plot({ title, traces, span, rate, colourOf, pointed, point, show, zoom }: Props) {
  const svg = useRef<SVGSVGElement>(null);
  const [{ width, height }, setSize] = useState({ width: 800, height: 200 });
  useEffect(() => {
    const observer = new ResizeObserver(([entry]) => setSize(entry.contentRect));
    observer.observe(svg.current!.parentElement!);
    return () => observer.disconnect();
  }, []);
  const [draggedFrom, setDraggedFrom] = useState<number>();

  const bottom = height - axisHeight - markHeight * traces.length;
  const x = scaleLinear()
    .domain([span[0] - 0.5, span[1] - 0.5])
    .range([left, width - right]);
  const values = traces
    .flatMap((trace) => [...trace.minimum, ...trace.maximum])
    .filter((value) => value !== null) as number[];
  const { middle, size } = values.length > 0 ? extentOf(values) : { middle: 0, size: 0 };
  const reach = Math.max(0.55 * size, 0.002);
  const y = scaleLinear()
    .domain([middle - reach, middle + reach])
    .range([bottom, top]);
  const yTickCount = Math.max(2, bottom / 50);
  const times = scaleUtc()
    .domain(span.map((slot) => (1000 * (slot - 0.5)) / rate))
    .ticks(width / pixelsPerTick)
    // From the right, so that the 31st gives way to the next 1st.
    .reduceRight<Date[]>((kept, time) => {
      const overlaps = x((+kept[0] * rate) / 1000) - x((+time * rate) / 1000) < pixelsPerTick / 2;
      return overlaps ? kept : [time, ...kept];
    }, []);

  const slotAt = ({ clientX }: { clientX: number }) =>
    Math.max(
      span[0],
      Math.min(span[1] - 1, Math.round(x.invert(clientX - svg.current!.getBoundingClientRect().left))),
    );
  const scrolledAtMs = useRef(-Infinity);
  const scroll = (event: WheelEvent) => {
    if (event.deltaY === 0) return;
    const goesOn = event.timeStamp - scrolledAtMs.current < oneScrollWithinMs;
    scrolledAtMs.current = event.timeStamp;
    zoom(event.deltaY > 0 ? 1.5 : 1 / 1.5, slotAt(event), goesOn);
  };
  const endDrag = (event: PointerEvent) => {
    const slot = slotAt(event);
    if (draggedFrom !== undefined && Math.abs(x(slot) - x(draggedFrom)) > 3)
      show([Math.min(slot, draggedFrom), Math.max(slot, draggedFrom) + 1]);
    setDraggedFrom(undefined);
  };

  const draw = (trace: Trace, place: number) => {
    const { firstSlot, step, minimum, mean, maximum, signal } = trace;
    const start = (at: number) => x(firstSlot + at * step - 0.5);
    // The first and last intervals can reach past the span.
    const middleOf = (at: number) => (Math.max(start(at), left) + Math.min(start(at + 1), width - right)) / 2;
    const spot = (column: (number | null)[]) => (at: number) =>
      `${middleOf(at).toFixed(1)},${y(column[at]!).toFixed(1)}`;
    // A least or greatest value can be from anywhere in its interval.
    const ledge = (column: (number | null)[]) => (at: number) =>
      step === 1
        ? [spot(column)(at)]
        : [start(at), start(at + 1)].map((edge) => `${edge.toFixed(1)},${y(column[at]!).toFixed(1)}`);
    const runs = runsOf(trace);
    const dots = runs.filter((run) => run.length === 1 || mean.length < dotsMax).flat();
    const mark = (at: number) => `M${start(at)},${bottom + markHeight * (place + 0.7)}H${start(at + 1)}`;
    return (
      <g key={signal} color={colourOf(signal)} data-signal={signal}>
        <path
          className="band"
          d={runs
            .map(
              (run) =>
                `M${run.flatMap(ledge(maximum)).join("L")}L${run.flatMap(ledge(minimum)).reverse().join("L")}Z`,
            )
            .join("")}
        />
        <path className="mean" d={runs.map((run) => `M${run.map(spot(mean)).join("L")}`).join("")} />
        <path className="dots" d={dots.map((at) => `M${spot(mean)(at)}h0`).join("")} />
        <path
          className="troubles"
          d={mean.map((_, at) => (troublesAt(trace, at) ? mark(at) : "")).join("")}
        />
      </g>
    );
  };

  return (
    <figure className="plot">
      <figcaption>
        {title}
        {values.length === 0 && ": no values in this span"}
      </figcaption>
      <div>
        <svg
          ref={svg}
          onPointerDown={(event) => {
            event.currentTarget.setPointerCapture(event.pointerId);
            setDraggedFrom(slotAt(event));
          }}
          onPointerMove={(event) => point(slotAt(event))}
          onPointerUp={endDrag}
          onPointerLeave={() => point(undefined)}
          onWheel={scroll}
        >
          {values.length > 0 &&
            y.ticks(yTickCount).map((tick) => (
              <g key={tick} transform={`translate(0 ${y(tick)})`}>
                <line x1={left} x2={width - right} />
                <text x={left - 6} y={4} textAnchor="end">
                  {y.tickFormat(yTickCount)(tick)}
                </text>
              </g>
            ))}
          {times.map((time) => (
            <g key={+time} transform={`translate(${x((+time * rate) / 1000)} 0)`}>
              <line y1={top} y2={bottom} />
              <text y={height - 6} textAnchor="middle">
                {tickLabel(time, (span[1] - span[0]) / rate)}
              </text>
            </g>
          ))}
          {/* An inner picture clips what was read for a wider span. */}
          <svg x={left - dotReach} width={Math.max(0, width - left - right + 2 * dotReach)}>
            <g transform={`translate(${dotReach - left} 0)`}>{traces.map(draw)}</g>
          </svg>
          {pointed !== undefined && (
            <path
              className="pointed"
              d={`M${x(draggedFrom ?? pointed)},${top}H${x(pointed)}V${bottom}H${x(draggedFrom ?? pointed)}Z`}
            />
          )}
        </svg>
      </div>
    </figure>
  );
}
