export function printSamples(name: string, samples: number[]): void {
  const sorted = samples.toSorted((left, right) => left - right).map(Math.round);
  console.log(
    `${name}: median ${sorted[sorted.length >> 1]}, range ${sorted[0]} to ${sorted.at(-1)}, ${sorted.length} samples`,
  );
}
