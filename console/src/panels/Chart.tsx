import { scaleLinear } from "d3-scale";
import { area } from "d3-shape";
import { clockTime } from "../data/words";
import { extentOf } from "../map/layout";

/**
 * One interval's range. A single value for each would show a swing that is faster than the intervals as a
 * slower one. NaN leaves a gap.
 */
export type Point = [timeMs: number, least: number, most: number];

const [width, height, left, top, bottom] = [400, 104, 52, 6, 86];

export function Chart(props: { title: string; points: Point[]; fromMs: number; toMs: number }) {
  const { title, points, fromMs, toMs } = props;
  const values = points.flatMap(([, ...range]) => range).filter(Number.isFinite);
  if (values.length === 0) return <p className="quiet">{title}: no values in this span.</p>;
  const { middle, size } = extentOf(values);
  const reach = Math.max(size / 2, 0.002);
  const x = scaleLinear().domain([fromMs, toMs]).range([left, width]);
  const y = scaleLinear()
    .domain([middle - reach, middle + reach])
    .nice(3)
    .range([bottom, top]);
  const band = area<Point>()
    .defined(([, least]) => Number.isFinite(least))
    .x(([timeMs]) => x(timeMs))
    .y0(([, least]) => y(least))
    .y1(([, , most]) => y(most));
  return (
    <figure className="chart">
      <figcaption>{title}</figcaption>
      <svg viewBox={`0 0 ${width} ${height}`}>
        {y.ticks(3).map((tick) => (
          <g key={tick} transform={`translate(0 ${y(tick)})`}>
            <line x1={left} x2={width} />
            <text x={left - 6} y={4} textAnchor="end">
              {y.tickFormat(3)(tick)}
            </text>
          </g>
        ))}
        <path d={band(points) ?? ""} />
        <text x={left} y={height - 2}>
          {clockTime(fromMs)}
        </text>
        <text x={width} y={height - 2} textAnchor="end">
          {clockTime(toMs)}
        </text>
      </svg>
    </figure>
  );
}
