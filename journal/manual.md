# The manual and its checks

**The problem.** A model's review counted 61,000 words of documentation, in which each fix had appended a sentence. Known issues were 73% of the README, and there was no tutorial, glossary or
list of options. The tables of routes and metrics were kept by hand. The first run of a link check found two dead links in the changelog.

**Structure.** Pages follow the reader's task, in seven parts. They stay in one directory, because source files, error messages and the journal name their paths.

| Decision | Alternative | Why |
| --- | --- | --- |
| Options come from the binary's `-h`, and routes from a running process's `/openapi.json` | A hidden command that prints Markdown | The product gets no code for its manual, and the pages show what users see. The price is a parser for clap's layout, and a build before generating |
| Generated pages are committed, and a test compares them | Generating them in CI | They are read in the repository. The price is that a new flag, metric or journal entry needs `tools/update-manual` |
| A bug is open if the known issues link to it | A header in each of 460 entries | A second record of the status would disagree with the first. An open bug that is described in a decision's entry is missing from the index's list |
| An entry's area follows from its file name | The same header | No entry had to change. Some are filed under a neighbouring area, such as a bug of the backup whose name mentions only a clock |
| The tutorial's program is an example of the workspace, and a test compares the two | Running its `cargo new` and `cargo add` | That would compile the engine a second time in every run. So those commands are not tested |

**What went wrong.** Splitting pages while they were being edited gave a conflict at each of three rebases, since git cannot follow a section into another file. It worked once the
Markdown was merged apart from the Rust changes, whose checks took minutes.
