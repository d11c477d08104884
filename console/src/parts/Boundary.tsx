// Keeps a view that cannot be drawn from blanking the page, and so from losing the preset.
import { Component, type ReactNode } from "react";

export class Boundary extends Component<{ children: ReactNode }, { error?: Error }> {
  override state: { error?: Error } = {};

  static getDerivedStateFromError(error: Error): { error: Error } {
    return { error };
  }

  override render(): ReactNode {
    if (!this.state.error) return this.props.children;
    return (
      <main>
        <p className="empty" role="alert">
          This view could not be drawn: {this.state.error.message}.{" "}
          <button onClick={() => this.setState({ error: undefined })}>Try again</button>
        </p>
      </main>
    );
  }
}
