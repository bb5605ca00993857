import { submitActivity } from "./activity";
import { getRetainedSignal } from "./retained";

export interface ActivitySubmitter {
  isSubmitting: boolean;
  submitTransaction: (...parameters: Parameters<typeof submitActivity>) => void;
}

/**
 * Submits a form's transactions one at a time, so that a double click cannot sign twice. resetForm runs at once, because
 * the user may type the next input meanwhile. Its result restores the form if the transaction was not submitted.
 */
export function useActivitySubmitter(
  formName: string,
  resetForm: () => () => void,
  submit = submitActivity,
): ActivitySubmitter {
  const isSubmitting = getRetainedSignal(`submitting ${formName}`, false);
  return {
    isSubmitting: isSubmitting.value,
    submitTransaction: (...parameters) => {
      if (isSubmitting.value) return;
      isSubmitting.value = true;
      const restoreForm = resetForm();
      void submit(...parameters).then((wasSubmitted) => {
        if (!wasSubmitted) restoreForm();
        isSubmitting.value = false;
      });
    },
  };
}
