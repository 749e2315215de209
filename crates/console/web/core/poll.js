/**
 * Calls `update` repeatedly, `intervalMs` after the previous call has ended, while the tab is visible.
 * @param {() => Promise<void>} update It handles its own errors.
 * @param {number} intervalMs
 * @param {AbortSignal} signal
 */
export async function startPolling(update, intervalMs, signal) {
  while (true) {
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
    if (signal.aborted) {
      return;
    }
    if (!document.hidden) {
      await update();
    }
  }
}
