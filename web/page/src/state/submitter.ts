import { submitActivity } from "./activity";
import { getRetainedSignal } from "./retained";

export interface ActivitySubmitter {
  isSubmitting: boolean;
  submitTransaction: (...parameters: Parameters<typeof submitActivity>) => void;
}

/** Submits a form's transactions one at a time, so that a double click cannot sign twice. */
export function useActivitySubmitter(formName: string, onSubmitted: () => void): ActivitySubmitter {
  const isSubmitting = getRetainedSignal(`submitting ${formName}`, false);
  return {
    isSubmitting: isSubmitting.value,
    submitTransaction: (...parameters) => {
      if (isSubmitting.value) return;
      isSubmitting.value = true;
      void submitActivity(...parameters).then((wasSubmitted) => {
        if (wasSubmitted) onSubmitted();
        isSubmitting.value = false;
      });
    },
  };
}
