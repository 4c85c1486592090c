import { useEffect, useState } from "react";

const kept = new Map<string, unknown>();

/** One user's notes are not the next one's. */
export const forgetKept = () => kept.clear();

/** State that outlasts its panel, as what an operator has typed must a visit to another view. */
export function useKept<Value>(name: string, initial: Value) {
  const [value, setValue] = useState((kept.get(name) as Value | undefined) ?? initial);
  useEffect(() => void kept.set(name, value), [name, value]);
  return [value, setValue] as const;
}
