/** Drops the second click of a double click if the first has put another button under the pointer. */
export function guardDoubleClicks(): void {
  let firstButton: Element | null = null;
  const checkClick = (event: MouseEvent): void => {
    // A click that a key or a label causes has no click count.
    if (event.detail === 0) return;
    const button = (event.target as Element).closest("button");
    if (event.detail === 1) firstButton = button;
    if (button && button !== firstButton) {
      event.preventDefault();
      event.stopPropagation();
    }
  };
  addEventListener("click", checkClick, { capture: true });
}
